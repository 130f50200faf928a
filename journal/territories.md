# Territories

**The problem.** Rights end at borders, and only a backend could check that, once, when it made a token. A session's URLs then worked anywhere, and nothing could close a country during an event.

| Question | Choice | Why |
|---|---|---|
| When is it checked? | On every request to a restricted channel | A check at the master alone lets one request through a VPN buy the match. Other channels look nothing up. The look-up was not timed. |
| Who checks? | Edges alone | They must anyway, and routers then need no licensed file. |
| An unknown address? | Refused under `countries`, unless `ZZ` is listed | A proxy that hides addresses then shows at once, and does not open the channel to the world. |
| Where is a blackout kept? | In the timeline | A copy of the file to every host takes minutes. |
| How is the database read? | libmaxminddb, from a copy in memory | The library maps its file, and `cp` over a mapped file kills the process with SIGBUS. The test empties the file under running edges. |
| The wrong kind of database? | Refused when it is read | An ASN file opens well, and would make every address unknown. |

A blackout answers 403. Showing a slate instead would make a playlist depend on the viewer's address, and not only on its token.
