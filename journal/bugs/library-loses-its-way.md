# The client library lost its backups, its wait, and its second tries

**Found by** independent testers (models), on real processes, with real players in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| With two sites, a player whose session was replaced at the backup stopped 20 to 60 s later. One that steering had moved never went home | `Tidewave-Backups` never names its sender, and a renewal overwrote the list | The library adds the sender, and keeps the older backups behind the new ones |
| A viewer who joined while the site's other edge restarted had no backup for 24 hours | Only edges that reported were named | Edges that are away fill the list up. Repeating the header in each playlist would take the dispatcher's lock at every reload |
| A router that was away for 3 s ended a wait in the queue | The whole wait is one request to the player, which retries a master once | The library waits on for as long as its ticket lasts |
| Another company's signed `/live/news/master.m3u8` got 403 | The library added `queue=new` | A URL with a foreign parameter goes as it is. Never adding it at first would cost every refused viewer one more connection |
| With cookies blocked, `registerWorker` threw, and nothing played | The refusal was not caught | It gives `false`, also if the worker has not taken the page over in 10 s |
| A playlist's second try never left Chromium, and players froze for 2 to 10 s | Its cache holds a request while another for that URL waits for its head | That try has `cache: "no-store"` |
| A segment that had come wrong was refused up to 26 times, and never fetched again | The browser had stored it as immutable | The next request for it at that site has `cache: "reload"` |

**Tests.** `player/test/places.test.mjs`, the last case of `player/test/untidy.test.mjs`, and `ClientLibrary` in `src/edge/redirect/steering_backups_test.cc`.

**Cost.** A refused viewer whose URL has a parameter of the operator's own asks twice at first. A backup may be an edge that is dead, which costs one try when all others have failed.
