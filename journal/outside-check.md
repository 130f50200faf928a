# A check from the outside

## Problem

The simulator and the rehearsal were written beside the system, and share its parser and its assumptions about packagers.
`tests/outside` was written from the documents alone, in another language. It records what clients send and get, and judges the
record afterwards, so a run can be judged again with a stricter check.

## What its first form found

Its packagers are rougher than the simulator's: they restart, lose uploads and let playlists overtake segments. In 123
runs it found six bugs that the simulator had passed over. Five were in how ingest reads a restart, and two of those lost an
acknowledged segment. The sixth was an origin on a corrupt disk that reported no missing copies.

| Later run | Result |
|---|---|
| 64 fresh seeds on e99a29b and dce6583, with `--cuts --rough 3` | 58 held, and one gave no verdict. One lost an acknowledged segment, and four had playlists refused |
| 10 nodes on separate machines, e99a29b: a power cut for each origin and for all, and two partitions | Every check that applies held |
| A 60-minute soak with 392 faults, on an early build | Nothing was wrong or lost. 16 of 17 series were flat. One origin's memory grew from 71 to 82 MB after the window was full, which is not explained |

## Where the check itself was too kind

We listed the promises afresh and compared.

| It | Now |
|---|---|
| Restarted a packager only after six segments, and called that a crash loop | Some restart after one |
| Sent only MPEG-TS variants | fMP4 with an audio group, whose init segments a restart keeps or changes |
| Excused any 409 on a playlist that was a second late, and judged it as a deadline | `neverRefused`, at all times |
| Took no promise from a segment that its playlist overtook | It must be listed, in 4 s |
| Excused a held restart for as long as any old copy lagged, also after it was published | Only until it is published |
| Allowed a `Retry-After` of 60 s by the words of the reply | It replays the refusals before it |
| Excused every refusal during a crowd, and every stall near a restart | It counts the places taken, and looks whether the packager was late |
| Voided every deadline of a run for one lag of the machine, so that no soak was ever judged | It excuses misses near the lag. A deadline that was met counts, lag or not |
| Played 16 viewers, as abortable timers and a 50 ms poll cost more than the requests | 6,000 and a crowd on four cores that the cluster shares: 7,695 at once, no lag, all held |

For the load we kept the same recording client and spread it over processes. A leaner client that judges as it goes would drive
more, but would need every check a second time. At this size only `max_viewers` fills an edge, and never its processor.

Three times the check was wrong the other way, and the record showed why:

| False alarm | Cause |
|---|---|
| A stall of 56 ms, in 1 of 17,451 sessions | The edge was paused 10 ms after the player had its first segment. 2 s of buffer cannot outlast 2 s of patience |
| Descriptors "grew" in 10 of about 30 prefixes of one soak | Idle connections stay two minutes, and a series could be three minutes long. Comparing the lowest tenth in place of the median failed as often. Series of 30 minutes never did |
| A disk "grew" from 9 to 16 MB with a 30 s window | It rises for about a minute after each restart of its origin, and then falls back |

Some of the new rules let through what the old ones had caught. Each now has a spoilt record that fails it.

| Let through | Cause | Now |
|---|---|---|
| Too many admissions at one instant, or beyond the promises | Only sessions served before a request were counted | Also those just admitted that went on to ask again |
| A refusal with no crowd | Each rewind and each reload counted as a place: up to 49 of 40 seemed taken | A place takes a master or a segment, once for each session |
| A `Retry-After` of 60 s from any faulty edge | Its sum was taken as unknown | The sum stands still during the fault |
| A 409 again and again, or for a segment on time whose playlist had an earlier one's words | Any segment that was not owed excused it | It must be late, and is excused once as the playlist grows |
| A stall of any length after a player's first segment, under any fault of its edge | Only the stall's start was judged | The edge must hang, and the next one answer in 500 ms |

## What the stricter form found

All but one are in how ingest reads a restart. The first two needed no fault and no crash loop, only the format that the manual recommends.

| Fault | Seeds | State |
|---|---|---|
| An fMP4 packager that restarted with the same init segment was refused as a diverged copy, for up to a minute | 4052, 4054, 4055 | Not seen since 145f103 |
| A segment was listed with the init segment of the run before | 4051 to 4053, 4061, 4063 to 4065 | Not seen since 0034000 |
| 200 for a playlist whose new segment had not come | 4012, 4033, 4041 | Not seen since 6e241ba |
| A wait of 1 s with no fault | 4032 | Seen once, on e37d086 |
| Bytes of an old run, from an upload that was given up, filled a place in a new one. They were listed twice, and the acknowledged segment never | 4106 | Open at 2cfa35e |
| A lagging copy that repeats the last segments puts the end off, to 5.6 and 7.6 s | 4054, 4143 | Open at 2cfa35e |
| A discontinuity in an unbroken run with no dates, at the first name that the run before never had | 4024, 4123, 4141 | Open at 2cfa35e |
| 409 to a lagging copy, for a segment that is listed | 4011, 4143 | Open at 2cfa35e |
| Renditions out of line after runs of one or two segments | 4104, 4107, 4108, 4143, 4162 | A limit that the manual states |
| An operator's ceiling misses the first one or two segments of a new event | 4088, 4158 | The manual states it for those before the master. These came after it |

Timing varies, so a seed does not always repeat its fault. Judge the record that is kept.

On 4,000 and 6,000 viewers, and in 15 minutes of 1,000 with 57 faults of origins, no promise about edges, shields or disks broke.

## A second reading of the check

| It | Now |
|---|---|
| Excused an unlisted segment for any ceiling, also one that allowed its rendition | The ceiling must be below the rendition |
| Judged an end by the event's last take, so a variant could end before the others | All variants end at one number |
| Took sound that repeats the take before for an end that should have been dropped (seed 9032) | `endsShow` goes by the event's last take too |
| Excused a 409 for the same words again within 6 s | It follows the manual: the name must have an earlier take's unpublished bytes. This also allows a first 409, but none once those are 3.5 s old and newer ones have come |

Of 40 fresh seeds on 06a4229, 34 held. Five listed a segment out of place or a needless discontinuity (9005, 9022, 9028, 9030,
9040). In 9001 an origin that had just restarted gave a 409 for a segment that was then listed. We do not know that this is fixed.

## The final check

On e420cda. Each run was made once, and none is left out. The clients and the machine never fell behind.

| Runs | Faults | Result |
|---|---|---|
| Seeds 9101 to 9150, 90 s, `--cuts --rough 6`. By the seed modulo 4: `--orders`, `--full-disks`, `--clocks --orders`, `--beyond 0 --retention 30` | 1,077 of 17 kinds | 45 held, and 5 broke |
| Seeds 9151 and 9152, `--cuts --viewers 6000 --beyond 0`; up to 7,726 at once | 39 | Both held |
| 3 origins, 3 shields and 4 edges on virtual machines of one core each; 300 s, `--viewers 1000 --rough 3` | Power cuts of each origin, a shield and an edge; six partitions, two of them one-way; an origin replaced by a blank machine; then a power cut of all ten, after which one origin stayed down | All held. The blank origin was whole within 4 s of its start, by its own word |

The runs on one machine kept their disks in memory, so only the last one tests a sync.

| Promise | Judged in all 53 runs | Broken |
|---|---|---|
| 1. Checksums | 1,168,772 fetches of segments and init segments | 0 |
| 2. Stored twice, and not lost | 59,988 segments cut; 49,250 looks at the disks; 48,928 fetches after all nodes had died; 477 repairs | 0 |
| 3. Never backwards | 3,169,738 playlists | 0 |
| 4. In 4 s | 192,509 pairs of a segment and an edge | 0 |
| 5. No stalls | 48,338 sessions. 197 stalls, all in the first 50 runs, were beyond the promises or [excused](../tests/outside/README.md#promises-and-their-checks) | 0 |
| An end shows in 4 s | 2,138 judgements | 16, for 4 ends in 3 runs |
| Playlists are faithful and aligned | 4,910,981 judgements | 109, in 2 runs |

The worst run's segment wait was 162 ms at p99.9, and its publish to fetched 536 ms at p99. No run was long enough to judge
the whole 10 minutes, or `flat`.

| Seed | Check | What happened | Inside the promises |
|---|---|---|---|
| 9103, 9131 | `endsShow` | fMP4 went to all three origins, and one was cut off. Its copy of the last run, init segments first, came 2 to 3 s after the end marker. The end showed after 7.4 and 8.3 s | Yes. 9131 had no crash loop |
| 9123 | `endsShow` | The same, 8.0 s. On another channel 6.4 s, after playlists of earlier runs had been given up at a cut-off origin | Yes |
| 9145 | `faithful` | A run of one segment lost its sound, and the next run's came 0.5 s later and took that place. A gap brought the renditions level | Yes, with one origin paused. The manual states the limit |
| 9133 | `faithful` | After an outage the renditions caught up at different speeds. Sound got two gaps, and then ran two numbers apart | No: all three origins were cut off |

We suspected that the late ends were new, as the 40 seeds before had none. The same three seeds show them on 06a4229 too. There,
9123 also lost an acknowledged segment of a one-segment run. Timing varies, so one run without that loss does not show that it is gone.

## After the fix for late ends

On aee6269, with the same options: seeds 9103, 9123 and 9131 again, and 9201 to 9227. Each ran once, with 619 faults in all and no lag.
27 held and 3 broke. No end was late in 1,244 judgements, no bytes were wrong, and no playlist went backwards.

| Seed | Check | What happened | Inside the promises |
|---|---|---|---|
| 9123 | `nothingLost`, `repliesAreTrue`, `neverRefused`, `faithful` | Runs of one segment. One's upload was held up at a cut-off origin, and came again just before the next run's playlist, which overtook its own segment. That playlist got 200, and **its segment was never listed**. Another segment was listed twice | Yes. A known fault, also seen on 06a4229 |
| 9209 | `faithful` | In a run of one segment, one rendition's came 1.6 s late. The next run's was listed in its place, and again in its own | Yes. A known fault |
| 9214 | `faithful` | A needless discontinuity, just after a paused origin woke with the end markers of the run before | No: a second origin had a wrong clock |

The fix has a price, which we found by reading it and then showed by hand. An origin misses a run's last segments. After the end marker,
a restart with the same init segment reaches only that origin, and then one of the missed segments does. This cancels the wait for the
restart, so the event ends if segment 0 comes over 3 s after the marker. Before the fix it went on. It still does if the restart reaches
another origin too, or has a new init segment. The check cannot find this: its packagers send segment 0 right behind the init segment.
So we withdrew the fix, and the program is again that of e420cda.

## What we would do differently

Vary the format before the faults. About 200 runs on MPEG-TS missed what the first six runs of fMP4 showed.

## Two whole matches

Two soaks of two hours each ran with `--soak --cuts` and about 110 viewers at most. Every check held in both, `flat` among them. Neither has the last
changes to ingest and admission, nor a packager in a crash loop.

| Commit | Seed | Faults | Uploads | Viewers' requests | Segment wait p99.9 |
|---|---|---|---|---|---|
| c924c02 | 7001 | 927 | 115,833 | 1.4 million | 14 ms |
| 5e1d49a | 7102 | 917 | 163,183 | 1.4 million | 15 ms |

## A third form: fewer excuses, rougher clients

The second form held on builds with faults that a review then found. Its clients were polite, its segments were a few kilobytes, and it
excused too much. We kept the recorder and the judge, and changed what they do.

| It | Now |
|---|---|
| Ignored every deadline in CI | They count. A run is void, and shown as skipped, if a deadline was missed and the recorder's own timers, its disk or a node's turn at a core were 250 ms late. Wrong answers still fail it |
| Excused any 503 for a segment after 15 s | Only if the edge was not live, or too much had failed |
| Excused any stall within 15 s of a restart, a lost segment or an upload to a faulty origin | A stall may last as long as the packager was late for that session, and no longer. A channel with a backup gets no time for a restart |
| Excused a player's request that a sound edge left without progress | Only behind a thin link |
| Excused a 200 for a playlist in the words of an earlier one, and a 409 by a rule of 3.5 s | Both are gone. A 409 needs a file that came late and was never listed |
| Took any ceiling as a reason for an unlisted segment | The ceiling needs a cause: an order, a thin link, or too many faults |
| Took an edge that had lost its neighbours for faulty | It can reach a shield, so all deadlines apply |
| Restarted a packager in no time, with its connections and backlog | It dies, also in the middle of an upload, and its next segment takes 2 s |
| Ran `--clocks` with true clocks where libfaketime was missing, and said nothing | It refuses to start |

We weighed three ways to keep deadlines in CI on a shared machine. Wider limits hide what the check is for. Running again until it passes hides rare
faults. So the run is void, which has a price: on a machine with a load of 60 to 120 on 32 cores nearly every run saw a lag, and only those that met every
deadline anyway gave a verdict. A lag now casts its shadow for 60 s, not 12, because a lowering that it causes lasts that long. Run many seeds on a quiet machine.

The check was wrong in these ways at first:

| False alarm | Cause |
|---|---|
| Hundreds of masters without an answer | One recorder process made 600 TLS handshakes in 4 s, and fell behind. It now takes 100 viewers and their share of a crowd, not 1,000 |
| The sweep "lost" 133 segments | With two sites, the probes' site was lowered and the other was not, so the sweep had never seen those URLs |
| A short window | A rendition had joined its event at number 1 |
| A link of "65%" was one of 58% | The side channels were not counted |

### What its first runs found

Seeds 21 to 29, 31 to 42 and 51 to 68 ran by `seeds.sh` on four builds of one hour, with 769 faults and five upgrades from 919eca0. The machine's load was 25 to 280,
and all runs but one saw a lag. So they say much about wrong answers and little about deadlines: 19 missed some near a lag. In 23 and 27 the clocks stayed true.
No byte was wrong in 2.3 million replies, and none of 1.7 million playlists went backwards. This form has not yet run on separate machines.

| Fault | Seeds | State |
|---|---|---|
| A source that went on air got 409 for 10 s, for segments that it had sent on time while standing by. The check let this pass at first | 38 of the 39 | Fixed |
| After `tidewave switch` the outgoing source's playlist was held for a second | 40 | Changed with it |
| An unnamed restart's playlist that overtook its segment was held, so that the segment came too late | 13, 59 | Changed with it |
| An unnamed restart moved away from a cut-off origin and died 2.4 s later. Its acknowledged segment was never listed | 67 | Open |
| Routers sent newcomers to an edge for 5 s after it had stopped, and a 307 sent a viewer back to the silent edge that it had just left | 60, 12 | Seen near a lag |
| An uplink of 150% of the main channel's bitrate held one round for 3 s, and the site went to its lowest rendition. At 58% three viewers stalled for over a second | 12, 24 | Seen near a lag, before later changes to lowering |
| In a crowd, masters got no answer for 2 s | 21, 22, 26, 27, 29, 52 | Only while clients or edges were short of a core |

## After the last fixes (30be3b3)

`tests/outside/seeds.sh FOLDER 201 216`, on a quiet machine of 32 cores: 13 of 16 runs held, and none was void. No byte was wrong in 1,992,046 checks, no playlist of 751,765 went
backwards, and none of 54,073 probes was late. Two upgrades from 919eca0 held. These are open, and were not diagnosed:

| Seed | What broke |
|---|---|
| 201 | An unnamed fMP4 packager, after faults at all three origins: renditions out of step, 11 playlists refused as "another encoder is on air", and one acknowledged segment never listed. |
| 209 | An unnamed fMP4 packager, after two origins failed: two playlists got 200 before their segments were uploaded, and one segment was never listed. |
| 212 | One viewer of 226 stalled for 191 ms while the uplink had 65% of the bitrate. |

## A reading of the third form

A reader who had written none of it compared each excuse with the guarantees. Each change in the first table has a spoilt record that fails it.

| It excused | Now |
|---|---|
| Any ceiling during a thin link, also one of 150% of the bitrate, and in the other site. The guarantees called that a fault | The uplink must be below the bitrate, and the session's own. This at once broke 6 of 15 full-size runs, and the lowering was fixed |
| A cut body at any edge that was not live, and for any greedy client | Only when the edge itself is stopped or out of the clients' reach |
| Any redirect by a router that was cut off | It is judged |
| A 404 for a master within 20 s of any end marker, also one that was withdrawn | Only before a channel's first event, or between two |
| 4.5 s of stall when one of two encoders died in an upload | Nothing: the other has the segment |

We first allowed no 404 between events. Seeds 225 and 230 showed one of up to 2 s, while a rendition of the new event was late, and the manual allows that.

| False alarm | Cause |
|---|---|
| A stall of 185 ms (261) | A 307 had sent the player to a silent edge. It moved on from the edge that it had asked, to that same silent one |
| A `Retry-After` of 29 s "with no crowd" (soak) | The clients saw the refusals late. The limit rests on time, so it is now the deadline `retriesAreShort` |
| "Repeated with no restart" (276, 278) | A change from backup to main leads to a take with a lower number |

The judge scanned all faults for each request, and kept a key for each entry of each session. With an index and shared texts it reads and
judges 8 million requests in under 3 minutes and 5 GB.

### Before the last fixes

On virtual machines of 8 cores, two or three runs at a time. Each run was made once. The false alarms above are left out.

| Commit | Runs | Held | What broke |
|---|---|---|---|
| 45434a1 | Seeds 217 to 256 | 29 of 40 | An unnamed run lost a segment (217), and after all origins were cut off also got a wrong init segment (250). At 65% of the bitrate segments were up to 8.8 s late (220, 224, 248). At 150% the site went to its lowest rendition (six seeds) |
| 45434a1 | Separate machines | | 9 of 4,368 sessions stalled for up to 55 ms, long after a power cut of all nodes. They had run dry in it, and went on with no margin |
| 45434a1 | 200,000 simulator seeds from 70,000,000 | All but 43 | 30 refused uploads, 10 pauses of 1.3 to 4.0 s, 2 segments fetched five times, and 1 late repair |
| 63df3a1 | Seeds 257 to 280 | 16 of 24 | The lowering at 150% (seven seeds), and one stall at 65% (271). No fault in ingest |
| 63df3a1 | 40,000 simulator seeds | All but 7 | 6 refused uploads and a pause. Five were then fixed |
| 0d1119a | 12 full-size seeds, six of them again | 8, and 1 void | No lowering at 150%. At 65%, segments up to 2.8 s late (220, 224, 248) and 23 stalls (224) |
| 9147b37 | Seeds 305 to 328 | 22 of 24 | Two stalls of 0.1 s at 65% (311), and a newcomer sent to an edge that had been dead for 5 s (318) |

The short form in CI failed 1 of 60 runs on two cores: its own search for free ports raced with another run's. It now leaves that to
`tidewave init`, and then passed 84 of 84.

## The check on d3708bf, and a soak

- **Seeds** 401 to 463 by `seeds.sh`, three at a time on 8 cores, with 1,330 faults and 8 upgrades from 919eca0. 59 held, 4 broke, and none was void.
- **Separate machines:** 3 origins, 2 shields with routers, and 4 edges, on one core each. 330 s with up to 779 viewers, five partitions, power cuts of
  each origin, a shield and an edge, and two of all. One origin stayed down for the sweep.
- **The soak ran on 45434a1, before the last fixes.** Two hours of 2,000 viewers, and 3,805 in crowds, with 856 faults and 20.8 million requests.
  Its 8 cores were too few, so its verdict is void: wrong answers and deadlines that were met count, and the misses in brackets were near a lag.

| Broken of judged | Seeds | Separate machines | Soak |
|---|---|---|---|
| 1. `bytes` | 0 of 8,012,740 | 0 of 699,182 | 0 of 39,880,190 |
| 1. `wholeBodies` | 0 of 4,034,242 | 0 of 354,088 | 0 of 20,320,222 |
| 2. `storedTwice` | 0 of 39,578 | | 0 of 33,846 |
| 2. `nothingLost` | 0 of 85,168 | 0 of 6,353 | 0 of 41,829 |
| 2. `noErrors` | 0 of 4,005,558 | 0 of 349,591 | 0 of 19,939,744 |
| 2. `publishing` | 0 of 207,033 | 0 of 13,357 | 0 of 196,985 |
| 2. `repairedInTime` | 0 of 480 | | 0 of 304 |
| 3. `neverBackwards` | 0 of 3,045,432 | 0 of 229,027 | 0 of 11,639,383 |
| 3. `entriesStay` | 0 of 838,522 | 0 of 53,642 | 0 of 109,310,722 |
| 4. `fourSeconds` | 0 of 230,284 | 0 of 12,128 | 0 of 223,955 |
| 5. `noStalls` | 0 of 23,934 | **4** of 4,347 | (4,528) of 377,704 |
| 5. `answered` | **1** of 819,545 | 0 of 234,024 | (29,581) of 18,071,496 |
| 5. `bitrateIsKept`, in seconds | **32** of 6,363 | 0 of 336 | 0 of 7,214 |
| 5. `redirectsLeadToLife` | **48** of 17,598 | 3 of 2,159, false | (32) of 199,366 |
| 5. `retriesAreShort` | 0 of 7,076 | 0 of 199 | (24) of 10,509 |
| 5. `fleetIsUsed` | 0 of 38,203 | 0 of 5,610 | 0 of 525,602 |
| `faithful` | 0 of 4,326,398 | 0 of 348,720 | 0 of 6,508,994 |
| `endsShow` | 0 of 1,206 | 0 of 53 | 0 of 159 |
| `originFetches` | 0 of 416 | 0 of 7 | 0 of 69 |
| `flat` | | | 0 of 26 |

Every other check held wherever it applied.

| Run | What happened |
|---|---|
| 412 | With one shield losing a quarter of its packets, and one edge cut from a shield, edges took the uplink for full. The site was lowered to its lowest rendition, and a ceiling stood for 32 s |
| 430 | A sound edge left one newcomer's master unanswered for 2 s, while a shield, an origin and a neighbour were silent. Others waited up to 0.9 s for their redirects |
| 455, 461 | Edges redirected to a stopped or paused edge 4.2 to 5.4 s after its fault, up to 2 s after a shield's cut had healed |
| Separate machines | Four viewers stalled for 0.2 to 1.1 s when their edge went silent. Their packager had died in an upload earlier in their sessions, which took 2 s of their margin. The check excuses a lost segment for only 8 s, so this may be its fault. The 3 redirects led to an edge that was already back: our list of faults ended 0.7 s late |
| Soak | 4,398 of the stalls came while clients or nodes were short of a core, mostly in crowds. The other 130, and the 32 redirects, did not, and may be real. The few that we read had lost their margin earlier |

The guards were missed in full-size runs, which have the thin links: segment wait in 19 runs (at worst 3.9 s at p99.9) and publish to fetched in 17 (5.8 s at p99).
On separate machines start-up took 102 ms at p99, segment wait 184 ms at p99.9, and publish to fetched 405 ms at p99. The soak missed start-up (5.2 s) and segment wait (1.6 s).

Of 200,000 simulator seeds from 80,000,000, with 2.2 million faults in 2,385 hours, 5 failed. Publishing paused for 1.9 to 3.0 s in 80057527, 80058718,
80148494 and 80168440, and 80077122 had an upload refused as too late. In the first and fourth, the packager restarted while an origin was paused. One rendition's first playlist timed out there,
was held at the others, and then got 409. The rest were not read.

That soak needed more than 8 cores, mostly for its 20 client processes.

## A fourth form: lags excuse less

A second, harsher recorder broke 85 of 92 runs on 5c03064, where this check held in 45 of 52. Each change below has a spoilt record that fails it.

| It | Now |
|---|---|
| Let one lag void every deadline of the next minute, and CI then skipped | A lag must fall into the miss, be as long, and belong to a tier that has a part in it |
| Ran no round beyond the promises in CI | A second run has only such rounds |
| Judged fetches for each origin, and allowed redirects to a dead edge for 4 s | It sums them, and allows 1 s |
| Excused segments near any ceiling, bodies cut by a drain, time at silent origins, and 404s around an end | None of these |
| Believed an origin that had kept running, and played more cleverly than the reference player | Neither |
| Struck one node once, for 1 to 7 s | With `--harsh`, faults flap, repeat and aim at the leader and the relays |

Both recorders had a fault of their own. A client that drew the source port of a cut-off node's failed call inherited its mark, and lost its packets.
We showed that by hand. It probably explains one master of seed 42002, which stays in the counts.

## The check during the fixes of 0.2.0

The rows are those of [the list](../tests/outside/promises.md). Misses in brackets were near a lag. For P29 the second recorder counts runs, and this check seconds.

- **Second recorder:** seeds 42001 to 42066, and three of them again, on eight builds from 015ed2d to f91e47f, with 7,360 faults. 46 held, 16 broke and 7 were void.
  It is not in the repository.
- **This check:** seeds 44101 to 44108 on f91e47f, with 322 faults and one upgrade from 919eca0. 5 held, 2 broke and 1 was void.
- **Soak:** seed 43002 on 015ed2d, before most fixes of ingest. 61 minutes of 2,000 viewers and crowds of 700, with the full window, 557 faults and 10.4 million requests.
  The clients had four cores, and the 13 nodes two more, which they shared with the packagers and probes. The folders were in memory.

| Broken of judged | Second recorder | This check | Soak |
|---|---|---|---|
| P1 | 0 of 226,753 | 0 of 999,598 | 0 of 20,000,052 |
| P2 | 0 of 812,867 | 0 of 502,038 | 0 of 10,181,089 |
| P4 | 0 of 65,693 | 0 of 5,250 | 0 of 16,059 |
| P5 | 0 of 127,957 | 0 of 22,650 | 0 of 55,611 |
| P7 | 0 of 61,697 | 0 of 499,683 | 0 of 9,999,762 |
| P8 | 0 (436) of 130,782 | **1** of 23,671 | 0 of 98,785 |
| P9 | 0 of 689 | 0 of 79 | 0 of 190 |
| P10 | **1** of 913 | 0 of 82 | 0 of 202 |
| P11 | 0 of 21,915 |  |  |
| P12 | **11** of 214,127 | 0 of 33,977 | 0 of 120,194 |
| P13 | 0 of 310,404 | 0 of 589,331 | 0 of 3,306,208 |
| P15 |  | 0 of 241 | 0 of 1,806 |
| P16 | 0 of 72 | 0 of 533 | 0 of 131 |
| P19 | 0 of 556,963 | 0 of 394,522 | 0 of 5,882,270 |
| P20 | 0 of 4,876,660 | 0 of 117,471 | 0 of 54,618,071 |
| P21 | 0 (41) of 10,364 | 0 of 35,843 | 0 of 116,825 |
| P22 | **6** (45) of 867,345 | **1** of 50,708 | **4** (79) of 9,044,967 |
| P24 | 0 of 5,577 | 0 of 332 | 0 of 1,741 |
| P25 | **1** (66) of 5,590 | 0 (3) of 1,707 | **44** (78) of 179,830 |
| P26 | 0 of 81,001 | 0 of 6,127 | 0 of 275,491 |
| P27 | 0 of 47,106 | 0 of 4,118 | 0 of 238,987 |
| P28 |  | 0 of 1,997 | 0 of 170,441 |
| P29 | **11** (1) of 69 | 0 of 804 | 0 of 3,637 |
| P30 | 0 (1) of 23,414 | 0 of 3,946 | **12** (2) of 197,689 |
| P35 | 0 of 51,166 | 0 of 5,073 | 0 of 19,264 |
| P37 |  |  | 0 of 23 |
| P40 |  | 0 of 119 | 0 of 13 |
| P41 | 0 of 102 |  |  |
| P50 | 0 (21) of 3,750 |  |  |
| P53 |  | 0 of 1 |  |
| P54 | 0 of 5,381 | 0 of 825 |  |

P34 held in the soak: start-up took 279 ms at p99, segment wait 106 ms at p99.9, and publish to fetched 567 ms at p99.

| Row | What broke | State |
|---|---|---|
| P8 | With no fault, an unnamed restart's first playlist overtook its segment, had the last run's text, and was held for over 1.5 s (44106) | Open |
| P10 | An origin called itself repaired just as a cut of 0.9 s healed (42037) | Fixed |
| P12 | A dead unnamed process's upload lay at a paused or isolated origin, and the next run's file of that name was refused (42026, 42055) | Known issue |
| P22 | Live segments took over 2 s at sound edges, while one shield's fault followed another's (42013 again, 42045) | Open |
| P22 | In a crowd, a redirected newcomer waited over 2 s (44104). The manual allows 7 s, and this player gives up at 2 s | Open |
| P25 | A viewer went from a paused edge to one whose links flapped, and stalled for 232 ms (42014 again) | Two faulty edges in a row |
| P29 | Faults of relays and shields were taken for a full link. In the seven that we read, one edge found its fills late, and a second within 0.5 s, as members repeat their relay's word | The backlog after a cut is fixed. The rest is `lossy-relays` |
| P30 | Routers that were cut off or lost packets sent newcomers to an edge that had been dead for up to 3.1 s | `cut-off-router-guesses` |

Seeds 44001 to 44004 shared one core with another run, fell up to 35 s behind, and are left out above. In them a late unnamed run got a discontinuity, which is now a known issue.
Two playlists were refused before the packager had sent their segments, which the judge wrongly counts. One gap, in a channel whose uploads were all late, was not traced.

### The soak's stalls

Of 14,121 stalls, 12,846 came in rounds beyond the promises, and 1,153 were no longer than their packager had been down, or than a wait that no buffer outlasts.
The other 122 came in ten bursts, each when the viewers' edge had gone silent or stuttered. We read the longest stall of each burst.

| Stalls | At, in seconds | Cause |
|---|---|---|
| 13 | 76, 3375 | The sessions had run dry in a round beyond the promises, and went on with no margin |
| 61 | 248, 916, 2070, 3097, 3137, 3374 | Restarts of their packager had used up their margin. The judge counts only the time that it was down, and not the segment that it must then cut. At 2070 and 3374 the next edge was slow too |
| 48 | 1050, 2276, 3532 | The next edge took 1 to 2 s over TLS handshakes, and tens of milliseconds over plain connections. The nodes' two cores were full, twice with an origin's repair. At 1050 the edge between was cut off |

So the soak is valid for answers, losses, growth and the 4 s, and short of cores for a failover of 330 viewers at once. Of the 83 requests that got no answer, 81 came
in the last two of those bursts or in one crowd, with the same cores full.

### Rows that no recorder judges

| Row | Shown by |
|---|---|
| P3 | Corrupt disks in every run. `FillerTest.WrongBytesAreNeverServed` |
| P6 | The last sweep of every run, without one origin's disk. `Origins.AllLosingPowerLosesNothingAndAnyTwoHoldEverything` |
| P14 | A run: a hole was listed after 2.9 s and a master after 7.4 s, with the 0.3 s for which edges hold news back. `Numbering.ARenditionThatFallsBehindIsRefusedOnlyForWhatWasReplaced` |
| P17 | `backup.test.mjs`, `Copies.UploadsAfterTheEndBeginANewEventEvenWithTheSameBytes` |
| P18 | A run: with all three disks filled to the reserve, uploads got 503, `take-down` took 27 ms, and files expired. Once another program had taken the reserve too, expiry stopped and masters were held |
| P23 | `faithful` judges the windows. `Serving.ASessionWorksOnEveryEdgeWithTheSameText` |
| P31 | `Admission.AnEdgeThatAloneIsCutOffClosesItsPortUntilItRefreshesAgain`, `Closing.AnEdgeThatHearsNoNodeAtAllClosesItsPort` |
| P32 | `Cell.TheNextTwoStepInForBothRelaysAndStepBack`, `failover.test.mjs` |
| P33 | The greedy and stopping clients of every run. `memory.test.mjs` |
| P36 | `caching.test.mjs`, `FillerTest.AHerdCostsOneFetch` |
| P37, its limits | `memory.test.mjs`, `StoreTest.RewindsEvictEachOtherButNeverTheLiveEnd` |
| P38 | `ServerTest.RefusesMalformedAndOversizedRequestsAtOnce`, `Http2Test.HasTheSameLimitsAndKeepsTheConnection`, `Bounds.*` |
| P39 | `IsolationTest.*`, `LargeEntries.NeitherTheyNorLargeFactsMoveTheLeadOrHoldUpAnotherChannel` |
| P42 | `GatewayTest.AChannelsOwnKeyOpensThatChannelOnly`, `GatewayTest.ChecksThePackagersDigest` |
| P43, P44 | `edge-sessions.test.mjs`, `paid-access.test.mjs`, and the runs with `--clocks` |
| P45, P47 | `trust.test.mjs`, `keys.test.mjs`, `operations.test.mjs` |
| P46 | `trust.test.mjs`. `stolen-edge.test.mjs` shows what is open |
| P48 | `operations.test.mjs`, `GatewayTest.KeepsTheIngestAddressAndPasswordFromViewers` |
| P49 | `TlsTest.RefusesPlainTextAndOldVersions`, `SiteTickets.*`, `proxies.test.mjs` |
| P51 | `origins.test.mjs`, `StoredFormat.*` |
| P52 | Drains, restarts and reloads among the faults. `safe-commands.test.mjs`, `manual.test.mjs` |
| P55, P56 | `operations.test.mjs`, `Status.ALiveChannelIsStalledWhileNoOriginIsReady` |
| P57 | A run of nine commands: each gave 0, 1 or 2 as promised. `rehearsal.test.mjs` |
| P58 | `players.test.mjs`, `ffmpeg.test.mjs`, `shaka-packager.test.mjs`. `stock-players.test.mjs` shows what is open |

## The check after the last fixes (da561eb)

The second recorder's seeds 42073 to 42090, with 1,800 faults: 13 held and 5 broke. This check's seeds 44109 to 44116, with 274 faults and one upgrade from 919eca0:
7 held and 1 broke. None was void.

| Broken of judged | Second recorder | This check |
|---|---|---|
| P1 | 0 of 59,755 | 0 of 1,021,390 |
| P2 | 0 of 206,764 | 0 of 512,828 |
| P4 | 0 of 15,741 | 0 of 5,314 |
| P5 | 0 of 31,550 | 0 of 22,576 |
| P7 | 0 of 15,620 | 0 of 510,583 |
| P8 | 0 of 28,255 | 0 of 25,241 |
| P9 | 0 of 191 | 0 of 65 |
| P10 | 0 of 304 | 0 of 67 |
| P11 | 0 of 6,863 |  |
| P12 | **2** of 58,648 | 0 of 32,864 |
| P13 | **5** of 80,540 | 0 of 585,391 |
| P15 |  | 0 of 283 |
| P16 |  | 0 of 526 |
| P19 | 0 of 140,683 | 0 of 404,533 |
| P20 | 0 of 1,317,800 | 0 of 90,448 |
| P21 | 0 of 2,452 | 0 of 37,402 |
| P22 | **1** of 211,312 | **1** of 49,264 |
| P24 | 0 of 1,479 | 0 of 337 |
| P25 | 0 of 1,276 | 0 of 1,599 |
| P26 | 0 of 19,765 | 0 of 5,901 |
| P27 | 0 of 10,956 | 0 of 3,125 |
| P28 |  | 0 of 1,712 |
| P29 | **3** of 18 | 0 of 815 |
| P30 | 0 of 5,121 | 0 of 3,588 |
| P35 | 0 of 11,476 | 0 of 5,605 |
| P40 |  | 0 of 112 |
| P41 | 0 of 19 |  |
| P50 | 0 of 727 |  |
| P53 |  | 0 of 1 |
| P54 | 0 of 1,309 | 0 of 840 |

| Row | What broke |
|---|---|
| P12, P13 | **A wrong listing** (42086). An unnamed packager died while it sent its third segments to two origins. Both then restarted, one on an old disk. As the next run's third number, two renditions listed the dead process's files, and the third the new one's. The new run's playlists for those two got 409. There was no proxy. [The cause](bugs/restarted-origin-misdates.md) was found later |
| P22 | An edge that could reach only one shield took over 2 s for a segment (42090). A router gave one newcomer no answer in 2 s (44109). Neither was traced |
| P29 | Node faults alone lowered a site (42080, 42083, 42088) |

Of the 137 repros of known bugs, 123 showed their bug fixed on f91e47f, four at a time on three cores. Three with real players showed faults there, and none when run alone on da561eb.
Three that our setup had left unjudged passed on da561eb, one as a copy that signs its orders anew. Eight gave no verdict: four rest on behaviour that has changed,
three are overload cases that we did not get to run, and in one a `take-down` failed among a thousand channels, which was not traced.

## A second soak (198580a)

Seed 43003: 61 minutes of 2,000 viewers and crowds of 700, with the full window, 495 faults and 10.3 million requests. Four client processes had a core each, and the
14 nodes could use those and three more. The folders were in memory, and the rest of the machine was busy. The counts are in [the table below](#broken-and-judged).
P34 held: start-up took 1,179 ms at p99, segment wait 349 ms at p99.9, and publish to fetched 537 ms at p99.

Of 20,047 stalls, 19,120 came in rounds beyond the promises, and 761 were no longer than their packager had been down, or than a wait that no buffer outlasts.
The other 166 came in nine bursts. We read the longest stall of each, and in five of them each process's use of the cores.

| Stalls | At, in seconds | Cause |
|---|---|---|
| 101 | 796, 3462 | Two faulty edges in a row: a paused one and then one that was cut off, or one that was cut off and then one that stuttered (`too-little-buffered`). At 796 the third edge's handshakes added up to 1.2 s |
| 27 | 354, 371, 1653, 3588 | A restart of their packager had used up their margin, and then their edge went silent or was cut off. The judge excuses only the time that the packager was down. At 354 and 371 they had also played through a round beyond the promises |
| 35 | 2176 | A failover met an empty origin's repair, all seven cores were nearly full, and the clients ran up to 490 ms late. This burst shows the machine, and so do the 5 unanswered requests in it |
| 3 | 200, 1206 | A silent edge cost 2 s, and the next one 0.7 to 1.1 s over a new connection ([`failover-handshakes`](bugs/failover-handshakes.md)) |

All of a failed edge's 330 viewers go to one other edge, which has one loop. So more cores did not end the stalls: at 796 that loop was full while other cores were idle.

Of the 25 redirects to a dead edge, 20 came from routers that were cut off, up to 4.7 s after the death. Five came from sound nodes after 1.002 to 1.092 s, four of them near a lag.
Both routers refused four newcomers 1.5 s after the cluster's start, with all nodes ready and under 30 of 3,600 places taken. That was not traced.
One edge refused a greedy client for its processor, with 574 of 600 places taken, 5 s after it had stuttered through a failover.

## A held newcomer is the product's fault

The check's players leave a master after 2 s, and the manual let a newcomer be held for 7. P22 covers only admitted viewers, and P26 allows a refusal. But P34 gives start-up 2 s at p99,
and the reference player leaves after 2 s. In seed 44104 an edge held a newcomer for longer while another had room, and start-up missed P34 in three of that build's and the next one's runs with a crowd.
So the check is unchanged. An edge now answers a redirected newcomer in 1.5 s. What is left is `crowd-starts-slowly`: the waits of several hops add up.

## Relentless faults

`--relentless` adopts what only the second recorder had: faults in lanes that never rest, slow, hung and failing disks, syncs that take time, cuts from one tier, restarts by order and reloads.
Origins fail while an upload is under way or as a packager dies, which is the kind behind seed 42086. New checks judge ranges, gzip and deltas, a node's return in 4 s, and uploads against an order.
Still only in the second recorder: a `delta` of 0, edge caches of 1 MiB, and faults that aim at a session's first edge.

On 198580a, with eight stumbling packagers and on busy cores, 8 of 17 runs broke and 3 were void. None showed the wrong listing of 42086 itself. Six showed a new fault, which lost segments:
an unnamed run's playlist that overtook its segment was held while a dead process's file of that name lay about, and the segment waited behind it until it was given up.
In seed 45004 that file was 46 s old, and no origin was down. The other two runs had a needless ceiling.

## Runs by hand

All on 198580a, but P39 on 07329b2. Each was one run with real processes, and none broke its row.

| Row | What we did | What we saw |
|---|---|---|
| P18 | Filled all three disks to the reserve by uploads, killed the origins, emptied one, and took the channel down with the leader dead. Then another program took every free byte, and we took a second channel down | The orders took 346 and 80 ms, and until the second step a small channel kept publishing. Space came back within 75 s on one origin, and within 105 s on the others. Meanwhile `status` said that too few origins were ready to publish |
| P39 | Beside a channel of 1 MB segments: 60 MiB segments, 2,400 tiny files a second, 7 MB playlists, a backlog, a new run with each upload, and changing masters. Each also with an origin's death | The slowest upload took 120 ms, and the slowest segment was fetched 913 ms after its 200 |
| P47 | Rotated and retired session and ingest keys, and rekeyed an edge, while a node was paused, dead or out of the command's reach | A command that exited with 0 held everywhere. The others named the node, and `status --check` failed until it had reloaded. No upload failed |
| P52 | Two runs of 200 s of random `add`, `remove`, `replace-origin`, `restart`, `rotate` and `rekey` under `up`. During most, a node was killed or paused, or the command was killed | No error, changed entry, step back or discontinuity in 12,878 playlists |
| P53, P54 | Gave `take-down`, `end` and `ceiling` under 919eca0, 5c03064 and 198580a. Upgraded the first two while an origin was killed. Then emptied each origin in turn, and killed all nodes twice, the second time after everything had expired | Every order still held. Under 919eca0 an `end` never held against a running encoder |

The tests that [the earlier table](#rows-that-no-recorder-judges) names for the other rows all still exist.

## Broken and judged

Misses in brackets were near a lag. For P29 the second recorder counts runs, and this check seconds. The second recorder had one core for each run. This check had two or three,
which is fewer than its crowds need, and other work kept the machine busy. So many runs are void.

| | Build | Seeds | Faults | Held | Broke | Void |
|---|---|---|---|---|---|---|
| Soak | 198580a | 43003 | 495 | | 1 | |
| Second recorder, during the fixes | 07329b2, 8070ae9, d6f0491 | 46001 to 46031 | 2,805 | 19 | 7 | 5 |
| This check, during the fixes | The same | 45101 to 45112 | 804 | 6 | 4 | 2 |
| Second recorder, after the last fix | dd5f546 | 46032 to 46048, without three that we stopped | 1,408 | 8 | 3 | 3 |
| This check, after the last fix | dd5f546 | 45113 to 45116 | 189 | 1 | 1 | 2 |

| Broken of judged | Soak | Second recorder, during | This check, during | Second recorder, after | This check, after |
|---|---|---|---|---|---|
| P1 | 0 of 19,805,042 | 0 of 109,161 | **3** of 1,507,092 | 0 of 40,885 | 0 of 585,404 |
| P2 | 0 of 10,083,907 | 0 of 361,823 | 0 of 756,956 | 0 of 132,995 | 0 of 293,844 |
| P4 | 0 of 16,843 | 0 of 26,848 | 0 of 8,237 | 0 of 11,839 | 0 of 3,284 |
| P5 | 0 of 56,201 | 0 of 59,107 | 0 of 36,336 | 0 of 25,002 | 0 of 15,097 |
| P7 | 0 of 9,902,249 | 0 of 30,208 | 0 of 753,396 | 0 of 9,371 | 0 of 292,702 |
| P8 | 0 of 98,339 | **6** (94) of 61,231 | 0 (40) of 43,425 | 0 (93) of 22,156 | 0 (311) of 16,816 |
| P9 | 0 of 172 | 0 of 397 | 0 of 124 | 0 of 109 | 0 of 29 |
| P10 | 0 of 181 | 0 of 430 | 0 of 127 | 0 of 196 | 0 of 31 |
| P11 |  | 0 of 17,590 |  | 0 of 3,939 |  |
| P12 | 0 of 120,561 | **7** of 91,873 | 0 of 54,177 | 0 of 43,027 | **1** of 21,631 |
| P13 | 0 of 3,370,616 | 0 of 145,634 | **42** of 897,575 | **4** of 54,194 | 0 of 349,601 |
| P15 | 0 of 1,739 |  | 0 of 496 |  | 0 of 155 |
| P16 | 0 of 169 | 0 of 34 | 0 of 785 | 0 of 12 | 0 of 408 |
| P19 | 0 of 5,823,718 | 0 of 244,949 | 0 of 591,066 | 0 of 89,456 | 0 of 231,751 |
| P20 | 0 of 54,238,904 | 0 of 2,524,053 | 0 of 164,788 | 0 of 772,421 | 0 of 54,589 |
| P21 | 0 of 114,023 | 0 (23) of 5,423 | 0 of 55,766 | 0 (9) of 1,728 | 0 (42) of 22,511 |
| P22 | 0 (5) of 8,943,219 | 0 (12) of 390,555 | 0 (79) of 76,567 | 0 (5) of 135,357 | **1** (70) of 24,226 |
| P23 |  |  | 0 of 1,026 |  | 0 of 153 |
| P24 | 0 of 1,738 | 0 of 2,318 | 0 of 483 | 0 of 774 | 0 of 178 |
| P25 | **93** (73) of 180,156 | 0 (21) of 2,796 | **1** (3) of 2,560 | **1** (19) of 946 | 0 (4) of 824 |
| P26 | 0 of 276,308 | 0 of 36,544 | 0 of 10,052 | 0 of 13,940 | 0 of 3,678 |
| P27 | **5** of 236,707 | 0 of 24,044 | **1** of 6,232 | 0 of 7,522 | 0 of 2,444 |
| P28 | 0 of 171,069 |  | 0 of 2,657 |  | 0 of 895 |
| P29 | 0 of 3,639 | **3** of 31 | 0 of 1,254 | **1** of 14 | 0 of 428 |
| P30 | **19** (6) of 194,500 | **2** of 10,114 | **34** (3) of 6,322 | 0 of 5,144 | 0 of 2,210 |
| P35 | 0 of 18,831 | 0 of 24,896 | 0 of 9,426 | 0 of 8,573 | 0 of 3,768 |
| P37 | 0 of 23 |  |  |  |  |
| P40 | 0 of 14 |  | 0 of 164 |  | 0 of 59 |
| P41 |  | 0 of 27 |  | 0 of 10 |  |
| P50 |  | 0 (8) of 1,517 | 0 of 315 | 0 (7) of 561 | 0 of 61 |
| P53 |  |  | 0 of 3 |  | 0 of 1 |
| P54 |  | 0 of 2,207 | 0 of 473 | 0 of 1,083 | 0 of 41 |

Upgrades from 919eca0, 5c03064 and 198580a broke no row. Only the last was repeated on dd5f546.
P34 is no part of a verdict. Of this check's 16 runs, start-up missed it in 7, segment wait in 10 and publish to fetched in 8. Start-up missed it in all four on dd5f546, by 0.1 to 3.8 s.
These runs cannot tell the product's share from that of the missing cores.

### What broke after the last fix

| Row | Seed | What broke | State |
|---|---|---|---|
| P13 | 46046 | **A wrong listing.** With two origins faulty, an unnamed packager without dates died with its uploads 6 s behind. Two renditions of its next run were listed one number apart, for both of that run's segments. Their first playlists had come in the same millisecond | They were in step: [a third repeated its segment](bugs/repeat-at-a-restart.md) |
| P12 | 45114 | A restart's first playlist overtook its segment and got 409 after 0.5 s. The segment was then published | `unnamed-replies-in-doubt` |
| P22 | 45114 | An edge gave a redirected newcomer no answer in 2 s. The clients lagged by up to 409 ms meanwhile | Open. Not traced |
| P25 | 46033 | A viewer with one segment stalled for 1.6 s on an edge that stuttered | Like `too-little-buffered` |
| P29 | 46040 | Node faults alone lowered a site for 31 s | Not traced. Like `lossy-relays` |

### What broke during the fixes

| Row | Seed | What broke |
|---|---|---|
| P8, P12 | 46020 | A restart [lost a rendition's first segments](bugs/retried-first-playlist.md), three times. The seed held when run again on 198580a and d6f0491, and 170 scripted restarts without a faulty origin did not show it. d6f0491 had mended it |
| P12 | 46007, 46021 | A dead process's file put the next run's in doubt, before d77619e. And a playlist that came 3.8 s after its segment was too late, while the clients lagged |
| P1, P13 | 45103 | After all origins had been faulty, a variant without dates got three gaps in place of stand-ins. The three of P1 are those gaps' empty bodies, which this player fetches. That was before ff8c0cd |
| P25 | 45106 | A viewer stalled for 1.1 s behind a link at 55% of the bitrate, on two cores |
| P27 | 45109 | The check's own fault: its requests for ranges took places that it did not record. It now records them |
| P29 | 46010 to 46012 | Node faults alone lowered a site, before 4074e0f. After it that was 1 of 33 runs |
| P30 | 45105 | `cut-off-router-guesses` |
| P30 | 46011, 46023 | A redirect to an edge in a crash loop, which the recorder counts as dead throughout. It may have been up for a moment |

### The repros of known bugs

All 137 ran once: 111 on c5f2908 and the rest on 8070ae9. 128 showed their bug fixed.

| The other nine | Then |
|---|---|
| `net-5.plain`, `net-8.clear`, `net-8.certificate`, `players-9` and `promises-5` gave no verdict, as they rest on behaviour that has changed | Copies that go by today's commands showed them fixed, on 8070ae9 |
| `stress-6.channels` gave none, as a `take-down` failed. Its clocks run twenty times as fast, and the machine was overloaded | It showed its bug fixed on a quieter one |
| `players-4.variants` and `players-7` showed Chromium's sound 2 to 8 s off, on three cores that their 18 players filled. So they did again on dd5f546, and `players-7` on 198580a | On seven cores both showed their bug fixed, on dd5f546, in one run each |
| `players-4` ended with an error and no verdict, while the machine was overloaded | It was not run again |

`promises-3` and `promises-4` look for a ceiling under a name that has changed, so they cannot see one. Copies that read the new name saw none.

## The check of 3f7d5cb, and three testers

Three testers, models that had written none of the code, each had about an hour on the unchanged program: one for the core, one for packagers and players, and one for the operator's tools. They read the code for ways to break a promise,
and showed each find on real processes with a control. **They made 41 reports, some with several parts and three of them twice.** Many needed no fault at all. Each bug's entry names its finder.
The seeded runs below met none of them: their packagers and operators never did the things that mattered, such as playing an ad twice or restoring a backup.

| | Held | Broke | Void |
|---|---|---|---|
| The second recorder (R), seeds from 871001 and 872001 | 38 | 9 | 5 |
| `tests/outside` (O), seeds from 873000 | 7 | 6 | 10 |

Each cell has the broken and the judged cases of a check. In brackets are misses near a lag, which are not counted. The power cuts dropped unsynced writes, on copies of ext4 images.

| | Broken of judged |
|---|---|
| P1 | R bytes 0 of 175680; O bytes 0 of 2770514 |
| P2 | R whole bodies 0 of 602138; O wholeBodies 0 of 1392005 |
| P3 | Spot checks 0 of 120 |
| P4 | R on two disks 0 of 51822; O storedTwice 0 of 15909; Power cuts 0 of 1370 |
| P5 | R 200 is true 0 of 72051; R acknowledged is listed 0 of 32013; O repliesAreTrue 0 of 34210 |
| P6 | Power cuts 0 of 533 |
| P7 | R old segment in 4 s 0 of 48005; O noErrors 0 of 1384682 |
| P8 | R upload in 1 s 0 of 106074 (+105); O publishing 0 of 88477 (+2827) |
| P9 | R repaired in 30 s 0 of 598; O repairedInTime 0 of 180 (+1) |
| P10 | R repaired means whole 0 of 711; O repairIsReal 0 of 180; O rotShows 0 of 1 |
| P11 | R any two disks are enough 0 of 52; R nothing lost when all die 0 of 21308; O nothingLost 0 of 35736; Power cuts 0 of 1392 |
| P12 | R not refused 0 of 185609; O neverRefused 18 of 108285 |
| P13 | R faithful 0 of 225718; O faithful 48 of 1721029; O lateRunsStayWhole 0 of 7314 |
| P14 | Spot checks 0 of 6 |
| P15 | O backupTakesOver 0 of 1033 (+18) |
| P16 | R end in 4 s 0 of 39; O endsAreReal 0 of 1134; O endsShow 0 of 511 |
| P17 | Spot checks 0 of 24 |
| P18 | Spot checks 0 of 5 |
| P19 | R never backwards 0 of 403482; O neverBackwards 0 of 1089858 |
| P20 | R entries stay 0 of 3693475; O entriesStay 0 of 267956 |
| P21 | R fetchable in 4 s 0 of 7805 (+22); O fourSeconds 0 of 108789 (+762); O idleEdgesShow 2 of 185 (+4) |
| P22 | R answered 1 of 264567; R playlist not refused 0 of 364123; O answered 0 of 156676 (+8332) |
| P23 | Spot checks 0 of 483 |
| P24 | R blocking reload 0 of 4085; O reloadsBlock 0 of 859; O formsAgree 0 of 2632; Spot checks 0 of 36 |
| P25 | R no stalls 5 of 4329 (+5); O noStalls 0 of 5214 (+386) |
| P26 | R master is 200, 302 or 503 0 of 63283; O admission 0 of 14268; O retriesAreShort 0 of 1507 |
| P27 | R admitted while there is room 0 of 36053; O fleetIsUsed 0 of 9306 (+6); O roomIsUsed 0 of 1826 |
| P28 | O reserveIsKept 0 of 4847 |
| P29 | R no causeless lowering 0 of 310025; O bitrateIsKept 0 of 2336; O ceilingHolds 0 of 2013 |
| P30 | R no redirect to an edge dead for 1 s 6 of 2708 (+1); R redirects are sound 0 of 19040; O redirectsAreSound 0 of 7968; O redirectsLeadToLife 0 of 5905 (+3) |
| P31 | Spot checks 0 of 18 |
| P32 | Spot checks 0 of 9 |
| P33 | Not judged |
| P34 | O Start-up (runs) 0 of 8 (+15); O Segment wait (runs) 0 of 7 (+16); O Publish to fetched (runs) 1 of 6 (+17) |
| P35 | O fetchesAddUp 0 of 19093; O originFetches 0 of 159 |
| P36 | Spot checks 0 of 3 |
| P37 | Not judged |
| P38 | Spot checks 0 of 21 |
| P39 | Spot checks 0 of 22 |
| P40 | O noCrashes 0 of 336 |
| P41 | R recovers by itself 0 of 41; Spot checks 0 of 3 |
| P42 | Spot checks 0 of 24 |
| P43 | Spot checks 0 of 48 |
| P44 | Spot checks 0 of 72 |
| P45 | Spot checks 0 of 51 |
| P46 | Not judged |
| P47 | Spot checks 0 of 12 |
| P48 | Spot checks 0 of 24 |
| P49 | Spot checks 0 of 4 |
| P50 | R a node is ready again in 4 s 0 of 3070 (+4); O readyInTime 0 of 749 (+5); Spot checks 0 of 33 |
| P51 | Spot checks 0 of 9 |
| P52 | Spot checks 0 of 22 |
| P53 | Not judged |
| P54 | R end holds 0 of 232; R orders succeed 0 of 341; R take-down holds 0 of 334; R uploads barred 0 of 3123; O ordersHold 0 of 192; O ordersSucceed 0 of 88 |
| P55 | Spot checks 0 of 33 |
| P56 | Spot checks 0 of 3 |
| P57 | Spot checks 0 of 18 |
| P58 | Not judged |

None of the broken cases was reproduced by itself.

| Row | Seeds | What it looked like |
|---|---|---|
| P12 | 873006, 873010, 873016 | `unnamed-first-segment-refused` |
| P12, P21 | 873018, 873020, 873021 | Late packagers on an overloaded machine. Not traced |
| P13 | 873021, 873018 | A lagging backup repeated media, which the manual allows. And the last audio segment was repeated while the main was on air for one segment |
| P22 | 871016 | One master had no answer in 2 s. Not traced |
| P25 | 871018, 872002, 872016, 872021 | Two faulty edges in a row, as in `too-little-buffered` |
| P30 | 871015, 872011, 872014, 872018 | Redirects to an edge in a crash loop, which the recorder counts as dead throughout |
| P34 | 873006 | Publish to fetched took 1,221 ms at p99 |

Of 83 repros of earlier bugs, 80 showed them fixed and three gave no verdict.

Four more testers then each had 20 to 30 minutes for the fixes. They made 20 reports, and about half were faults that a fix had brought in. Two have no test and no fix: an undated variant that lags 9 s from its start gets an untrue 409
for three playlists whose segments are listed later, and a playlist can get 202 "waiting for" a listed segment after a cut upload was retried at another origin. The last fixes of all had no such try, and no check of every promise.

**Seen and not changed.** While all origins are down an edge lets the stream clock run on, so a session can expire and work again afterwards, for the time that the clock had stood still.
By reading only: an origin that cannot join still takes copies and deletes none, and one whose reads hang stops scrubbing but stays ready.

## The check of d0976cb

Three new testers, models again, had the same parts as before. They made 19 reports. Three of them showed wrong keys or init segments, and one a backup that never took over. The seeded runs led to four of the six reports on the core.

| | Held | Broke | Void |
|---|---|---|---|
| The second recorder (R), seeds from 881001, 881201 and, with mutual TLS, 881401 | 40 | 8 | 0 |
| `tests/outside` (O), seeds from 881101 | 12 | 11 | 5 |

| | Broken of judged |
|---|---|
| P1 | R bytes 0 of 162272; O bytes 0 of 3688720 |
| P2 | R whole bodies 0 of 581355; O wholeBodies 0 of 1852868 |
| P3 | Spot checks 0 of 80 |
| P4 | R on two disks 0 of 43998; O storedTwice 0 of 19804; Power cuts 0 of 612 |
| P5 | R 200 is true 0 of 64249; R acknowledged is listed 0 of 28085; O repliesAreTrue 0 of 42486 |
| P6 | Power cuts 0 of 256 |
| P7 | R old segment in 4 s 0 of 42819; O noErrors 0 of 1843822 |
| P8 | R upload in 1 s 0 of 88911; O publishing 0 of 107207 (+83) |
| P9 | R repaired in 30 s 0 of 533; O repairedInTime 0 of 229 |
| P10 | R repaired means whole 0 of 751; O repairIsReal 0 of 229; O rotShows 0 of 8 |
| P11 | R any two disks are enough 0 of 48; R nothing lost when all die 0 of 16978; O nothingLost 0 of 44026; Power cuts 0 of 620 |
| P12 | R not refused 0 of 156543; O neverRefused 0 of 132854 |
| P13 | R faithful 7 of 214276; O faithful 0 of 2116126; O lateRunsStayWhole 0 of 2330 |
| P14 | Spot checks 0 of 4 |
| P15 | O backupTakesOver 0 of 1264 |
| P16 | R end in 4 s 0 of 54; O endsAreReal 0 of 1380; O endsShow 0 of 627 |
| P17 | Spot checks 0 of 16 |
| P18 | Spot checks 0 of 10 |
| P19 | R never backwards 0 of 402071; O neverBackwards 0 of 1462859 |
| P20 | R entries stay 0 of 3537809; O entriesStay 0 of 358207 |
| P21 | R fetchable in 4 s 1 of 6603; O fourSeconds 30 of 135469; O idleEdgesShow 1 of 186 |
| P22 | R playlist not refused 0 of 365636; R answered 2 of 236755; O answered 6 of 204441 (+1437) |
| P23 | Spot checks 0 of 322 |
| P24 | R blocking reload 0 of 3840; O reloadsBlock 0 of 1067; O formsAgree 0 of 3325; Spot checks 0 of 24 |
| P25 | R no stalls 6 of 3723; O noStalls 3 of 6539 (+288) |
| P26 | R master is 200, 302 or 503 0 of 56884; O admission 0 of 19028; O retriesAreShort 1 of 2796 (+10) |
| P27 | R admitted while there is room 0 of 30400; O fleetIsUsed 0 of 12971; O roomIsUsed 0 of 2168 |
| P28 | O reserveIsKept 0 of 6271 |
| P29 | R no causeless lowering 0 of 282744; O ceilingHolds 4 of 2506; O bitrateIsKept 0 of 2815 |
| P30 | R redirects are sound 0 of 14655; R no redirect to an edge dead for 1 s 0 of 1938; O redirectsAreSound 0 of 9223; O redirectsLeadToLife 54 of 7390 (+2) |
| P31 | Spot checks 0 of 12 |
| P32 | Spot checks 0 of 6 |
| P33 | Not judged |
| P34 | O Start-up (runs) 0 of 16 (+12); O Segment wait (runs) 1 of 12 (+16); O Publish to fetched (runs) 7 of 15 (+13) |
| P35 | O fetchesAddUp 0 of 22843; O originFetches 0 of 208 |
| P36 | Spot checks 0 of 2 |
| P37 | Not judged |
| P38 | Spot checks 0 of 14 |
| P39 | Spot checks 0 of 43 |
| P40 | O noCrashes 0 of 412 |
| P41 | R recovers by itself 0 of 20; Spot checks 0 of 2 |
| P42 | Spot checks 0 of 16 |
| P43 | Spot checks 0 of 32 |
| P44 | Spot checks 0 of 48 |
| P45 | Spot checks 0 of 34 |
| P46 | Not judged |
| P47 | Spot checks 0 of 21 |
| P48 | Spot checks 0 of 16 |
| P49 | Spot checks 0 of 8 |
| P50 | R a node is ready again in 4 s 0 of 3136; O readyInTime 0 of 1028; Spot checks 0 of 22 |
| P51 | Spot checks 0 of 6 |
| P52 | Spot checks 0 of 41 |
| P53 | Not judged |
| P54 | R end holds 0 of 376; R take-down holds 0 of 326; R uploads barred 0 of 2807; R orders succeed 0 of 302; O ordersHold 0 of 208; O ordersSucceed 0 of 98 |
| P55 | Spot checks 0 of 26 |
| P56 | Spot checks 0 of 2 |
| P57 | Spot checks 0 of 12 |
| P58 | Not judged |

| Row | Seeds | Cause |
|---|---|---|
| P13 | 881018, 881024 | `repeat-at-a-restart` |
| P21, P22 | 881114 | The check's own. Under libfaketime the call with which Asio arms a timer that is already due fails, so a node ran no timer for 7 s after a pause. It stuck twice with the library, and in 0 of 125 pauses without |
| P21, P25 | 881407 | An edge whose two relays were both faulty waited 1 s for them, for a rendition that it had not fetched ahead. Not reproduced |
| P22 | 881003, 881028 | **Not explained.** One request after a redirect, on a new connection, got no byte for 2 s while that edge answered others. Without faults: 0 of 4,919 |
| P22, P26 | 881120, 881105 | Probably the clients' lag. Not reproduced |
| P25 | 881022, 881107, 881203, 881204 | Players that met two faulty edges in a row: `too-little-buffered` |
| P25 | 881108 | Viewers were sent to an edge that only the nodes could reach |
| P29 | 881109, 881121 | An undated variant that was late after a restart: `undated-joiner` |
| P30 | 881102 | A relay that had handed over heard of no free places. Fixed |
| P30 | 881107, perhaps 881118 | A held-up poll brought a dead edge back. Fixed |
| P30 | 881115 | An edge's figures counted for 1,050 ms |
| P30 | 881116 | `cut-off-router-guesses` |
| P34 | Seven runs | Publish to fetched took over 1 s at p99, on five shared cores. Not traced |

**A soak** (seed 43004) ran for 61 minutes with 400 viewers, the full window, 286 faults and 4.0 million requests. Nothing was wrong or lost (0 of 7.7 million bodies, 0 of 34,408 segments), no series grew (0 of 25),
and every segment was fetchable in 4 s (0 of 172,225). One redirect of 22,461 led to a dead edge, from a router that was cut off. Its three cores were too few for crowds, so it says nothing of stalls and unanswered requests: all 1,040
and 5,921 of them came near a lag. The last soak that judges those is the one on 198580a.

Three more testers then had 15 to 30 minutes each for the fixes. They made 15 reports, eight of them of faults that a fix had brought in. One fix was undone for that, and the others were mended or narrowed.

Of the 137 repros of earlier bugs, 126 showed fixed on 89100fd, on two busy cores. Four more did when run again on later builds, with more cores. Five gave no verdict, as they rest on behaviour that has changed. `cache-2.slow` is `backlog-fills-a-narrow-link`.
`players-7` showed Chromium's sound out of step in both runs, on a loaded machine, as it has before.

## The check of ea7f252

By a tester who wrote none of the code. Two small fixes came after it, for what it found: [spent requests](bugs/spent-requests-outlast-a-fault.md), and [a backup with no master](bugs/sound-keeps-the-air.md).

| | Held | Broke | Void |
|---|---|---|---|
| The second recorder (R), seeds from 901001, a third with mutual TLS | 14 | 2 | 0 |
| `tests/outside` (O), seeds from 901101, two with an upgrade from 5c03064 | 11 | 4 | 1 |

| | Broken of judged |
|---|---|
| P1 | R bytes 0 of 60785; O bytes 0 of 2123032 |
| P2 | R whole bodies 0 of 201699; O wholeBodies 0 of 1066533 |
| P3 | Spot checks 0 of 40 |
| P4 | R on two disks 0 of 14298; O storedTwice 0 of 11173; Power cuts 0 of 592 |
| P5 | R 200 is true 0 of 22198; R acknowledged is listed 0 of 10373; O repliesAreTrue 0 of 25034 |
| P6 | Power cuts 0 of 244 |
| P7 | R old segment in 4 s 2 of 18890; O noErrors 0 of 1061197 |
| P8 | R upload in 1 s 0 of 32732; O publishing 0 of 61255 |
| P9 | R repaired in 30 s 0 of 215; O repairedInTime 0 of 161 |
| P10 | R repaired means whole 0 of 215; O repairIsReal 0 of 161; O rotShows 0 of 4 |
| P11 | R any two disks are enough 0 of 16; R nothing lost when all die 0 of 8230; O nothingLost 2 of 24518; Power cuts 0 of 598 |
| P12 | R not refused 0 of 53964; O neverRefused 0 of 76335 |
| P13 | R faithful 2 of 70658; O faithful 0 of 1190049; O lateRunsStayWhole 0 of 454 |
| P14 | Spot checks 0 of 2 |
| P15 | O backupTakesOver 0 of 709 |
| P16 | R end in 4 s 0 of 28; O endsAreReal 0 of 722; O endsShow 0 of 378 |
| P17 | Spot checks 0 of 8 |
| P18 | Spot checks 0 of 10 |
| P19 | R never backwards 0 of 137148; O neverBackwards 0 of 836483 |
| P20 | R entries stay 0 of 1363665; O entriesStay 0 of 212943 |
| P21 | R fetchable in 4 s 0 of 2758; O fourSeconds 0 of 76280; O idleEdgesShow 0 of 97 |
| P22 | R answered 3 of 95679; R playlist not refused 0 of 122976; O answered 0 of 123901 (+323) |
| P23 | Spot checks 0 of 161 |
| P24 | R blocking reload 0 of 1448; O reloadsBlock 0 of 615; O formsAgree 0 of 2042; Spot checks 0 of 12 |
| P25 | R no stalls 0 of 1355; O noStalls 1 of 3895 (+32) |
| P26 | R master is 200, 302 or 503 0 of 20289; O admission 0 of 12231; O retriesAreShort 0 of 1885 |
| P27 | R admitted while there is room 0 of 12683; O fleetIsUsed 0 of 6798; O roomIsUsed 0 of 2320 |
| P28 | O reserveIsKept 0 of 3556 |
| P29 | R no causeless lowering 0 of 99419; O bitrateIsKept 0 of 1605; O ceilingHolds 0 of 1869 |
| P30 | R no redirect to an edge dead for 1 s 0 of 814; R redirects are sound 0 of 5710; O redirectsAreSound 0 of 5550; O redirectsLeadToLife 2 of 4428 |
| P31 | Spot checks 0 of 6 |
| P32 | Spot checks 0 of 3 |
| P33 | Not judged |
| P34 | O Start-up (runs) 0 of 15 (+1); O Segment wait (runs) 1 of 15 (+1); O Publish to fetched (runs) 5 of 15 (+1) |
| P35 | O fetchesAddUp 0 of 12719; O originFetches 0 of 129 |
| P36 | Spot checks 0 of 1 |
| P37 | Not judged |
| P38 | Spot checks 0 of 7 |
| P39 | Spot checks 0 of 43 |
| P40 | O noCrashes 0 of 232 |
| P41 | R recovers by itself 0 of 26; Spot checks 0 of 1 |
| P42 | Spot checks 0 of 8 |
| P43 | Spot checks 0 of 16 |
| P44 | Spot checks 0 of 24 |
| P45 | Spot checks 0 of 17 |
| P46 | Not judged |
| P47 | Spot checks 0 of 21 |
| P48 | Spot checks 0 of 8 |
| P49 | Spot checks 0 of 8 |
| P50 | R a node is ready again in 4 s 0 of 1094; O readyInTime 0 of 610; Spot checks 0 of 11 |
| P51 | Spot checks 0 of 3 |
| P52 | Spot checks 0 of 40 |
| P53 | O upgradeWorks 0 of 2 (from 5c03064, not 919eca0) |
| P54 | R end holds 0 of 99; R orders succeed 0 of 113; R uploads barred 0 of 1033; R take-down holds 0 of 157; O ordersHold 0 of 104; O ordersSucceed 0 of 50 |
| P55 | Spot checks 0 of 16 |
| P56 | Spot checks 0 of 1 |
| P57 | Spot checks 0 of 6 |
| P58 | Not judged |

| Row | Seed | Cause |
|---|---|---|
| P7, P22 | 901002 | Spent requests. Fixed |
| P11 | 901112 | An event of one segment ended and was replaced while its master waited for a rendition that never came, so no client had a URL for its two acknowledged segments. Seen once. The check did not ask for `previous.m3u8`, and nothing shows that bytes left a disk. [Fixed later](ingest-numbered-runs.md#an-event-that-was-never-offered) |
| P13 | 901006 | `unnamed-init-goes-back` |
| P22 | 901006 | **Not explained,** as before: one master got no byte for 2 s from an edge that answered others. No test |
| P25 | 901116 | A stall of 7 ms. Not traced |
| P30 | 901115, 901111 | `dead-edge-counts-too-long`, and a redirect 1,414 ms after the fault of an edge in a crash loop, which was not traced |
| P34 | Five runs | Publish to fetched took 1.01 to 1.60 s at p99, on four cores. In one run segment wait took 526 ms. Not traced |

## The check of 230f95c

By a tester who wrote none of the code. R ran on one core and O on three, on a shared machine. (+n) are misses near a lag, which are void. The first spot checks ran on a loaded machine.
**R had three faults of its own.** It looked for a header that edges no longer send, so its P29 could not fail, and that figure of the earlier checks of this release means nothing. It left P35 out, as its order got 401. Here both are from mended runs only.
And a client's new connection could inherit a cut edge's mark in the firewall, and be dropped: 13 of 23,519, and 0 of 22,992 with the mark cleared. That is the likely cause of the earlier "no byte for 2 s", but their records are gone.
Two O runs had an upgrade from 5c03064, not from 919eca0.
The spot checks of P9, P28, P30, P33 and P52 were repeated where they broke, so their counts are no rates.

| | Held | Broke | Void |
|---|---|---|---|
| The second recorder (R), seeds from 1101001, 1101101 and 1101201, 18 with mutual TLS | 46 | 6 | 5 |
| `tests/outside` (O), seeds from 1101501 | 7 | 6 | 4 |
| Own fuzzer of playlist views (V), seeds from 1101801 | 13 | 0 | 0 |
| Own run with nodes 48 ms apart (F) | 1 | 0 | 0 |
| Runs of spot checks, controls included | 17 | 23 | 0 |

| | Broken of judged |
|---|---|
| P1 | R bytes 0 of 220045; O bytes 0 of 2271054; Spot checks 0 of 78965; V 0 of 318426 |
| P2 | R whole bodies 0 of 771555; O wholeBodies 0 of 1142385 |
| P3 | Spot checks 0 of 273 |
| P4 | R on two disks 0 of 69304; O storedTwice 0 of 11126 |
| P5 | R 200 is true 0 of 94917; R acknowledged is listed 339 of 42708; O repliesAreTrue 0 of 23796; Spot checks 0 of 331 |
| P6 | Spot checks 0 of 36 |
| P7 | R old segment in 4 s 0 of 61420; O noErrors 0 of 1135194; Spot checks 0 of 905; V 0 of 318426 |
| P8 | R upload in 1 s 0 of 137348 (+275); O publishing 0 of 55998; F 0 of 561 |
| P9 | R repaired in 30 s 0 of 544; O repairedInTime 0 of 182; F 0 of 22; Spot checks 3 of 5 |
| P10 | R repaired means whole 0 of 805; O repairIsReal 0 of 182; O rotShows 0 of 6 |
| P11 | R any two disks are enough 0 of 57; R nothing lost when all die 0 of 24639; O nothingLost 0 of 24551 |
| P12 | R not refused 0 of 217939; O neverRefused 2 of 74959 |
| P13 | R faithful 4 of 307438; O faithful 0 of 1203389; O lateRunsStayWhole 0 of 1017; V 0 of 187589 |
| P14 | Spot checks 0 of 2 |
| P15 | O backupTakesOver 0 of 664 |
| P16 | R end in 4 s 0 of 128; O endsAreReal 0 of 686; O endsShow 0 of 339; Spot checks 0 of 3 |
| P17 | Spot checks 0 of 32 |
| P18 | Spot checks 0 of 4 |
| P19 | R never backwards 0 of 517767; O neverBackwards 0 of 880050; F 0 of 4763; V 0 of 413187 |
| P20 | R entries stay 0 of 4690194; O entriesStay 0 of 186269; V 0 of 5091894 |
| P21 | R fetchable in 4 s 0 of 13603 (+69); O fourSeconds 0 of 73700; O idleEdgesShow 0 of 124; F 0 of 198 |
| P22 | R playlist not refused 0 of 470893; R answered 1 of 351547 (+8); O answered 2 of 203979 (+9) |
| P23 | Spot checks 0 of 160; V 0 of 419830 |
| P24 | R blocking reload 0 of 5114; O formsAgree 0 of 1963; O reloadsBlock 0 of 663; Spot checks 0 of 12 |
| P25 | R no stalls 0 of 5024 (+43); O noStalls 0 of 5704 (+10) |
| P26 | R master is 200, 302 or 503 0 of 80652; O admission 0 of 15271; O retriesAreShort 0 of 2171 |
| P27 | R admitted while there is room 0 of 53129; O fleetIsUsed 0 of 7187; O roomIsUsed 0 of 1579 |
| P28 | O reserveIsKept 0 of 4785; Spot checks 5 of 10 |
| P29 | R no causeless lowering 0 of 281469; O ceilingHolds 0 of 1985; O bitrateIsKept 29 of 1754 |
| P30 | R redirects are sound 0 of 22422; R no redirect to an edge dead for 1 s 3 of 6267; O redirectsAreSound 0 of 8004; O redirectsLeadToLife 9 of 5099 (+1); Spot checks 16 of 60 |
| P31 | Spot checks 0 of 14 |
| P32 | Spot checks 0 of 6 |
| P33 | Spot checks 8 of 24 |
| P34 | O Start-up (runs) 2 of 13 (+4); O Segment wait (runs) 3 of 13 (+4); O Publish to fetched (runs) 2 of 13 (+4) |
| P35 | R origin fetches 0 of 38576 (+3); O fetchesAddUp 0 of 12021; O originFetches 1 of 122 (+1) |
| P36 | Spot checks 0 of 3 |
| P37 | Spot checks 0 of 318 |
| P38 | Spot checks 0 of 36 |
| P39 | Spot checks 0 of 31 |
| P40 | O noCrashes 0 of 246 |
| P41 | R recovers by itself 0 of 51; Spot checks 0 of 20 |
| P42 | Spot checks 0 of 10 |
| P43 | Spot checks 0 of 49 |
| P44 | Spot checks 0 of 22 |
| P45 | Spot checks 0 of 30 |
| P46 | Spot checks 0 of 82 |
| P47 | Spot checks 0 of 11 |
| P48 | Spot checks 0 of 7 |
| P49 | Spot checks 0 of 9 |
| P50 | R a node is ready again in 4 s 0 of 2838 (+8); O readyInTime 0 of 541; Spot checks 0 of 109; V 0 of 770 |
| P51 | Spot checks 0 of 8 |
| P52 | Spot checks 2 of 2300 |
| P53 | O upgradeWorks 0 of 2 |
| P54 | R uploads barred 0 of 3056; R orders succeed 0 of 312; R take-down holds 0 of 337; R end holds 0 of 351; O ordersHold 0 of 148; O ordersSucceed 0 of 58 |
| P55 | Spot checks 0 of 20 |
| P56 | Spot checks 0 of 1 |
| P57 | Spot checks 0 of 8 |
| P58 | Spot checks 0 of 114; The project's tests with real encoders and players 0 of 43 |

| Row | Seed | Cause |
|---|---|---|
| P5 | 1101001, 1101003 | The recorder's: it did not see a ceiling (with two faulty shields), and missed the renditions that this hid. Mended, both seeds held twice, each time with a ceiling |
| P9, P52 | Spot checks | `expired-files-fill-a-disk`: nothing is deleted for 70 s after a start |
| P12 | 1101505 | 409 for an unnamed run's first segment. It reads as `unnamed-first-segment-refused`. Not traced further |
| P13 | 1101118 | `repeat-at-a-restart`: the origin logged a gap at that number |
| P22 | 1101116 | The recorder's: the client's SYN inherited a cut edge's conntrack mark |
| P22 | 1101517 | Two masters got nothing for 2 s in a crowd, while the clients and the disk lagged by up to 444 ms again and again. Not traced further |
| P28 | Spot checks | `bookings-lapse`: 35 for 34 places |
| P29 | 1101506 | One round took 96% of the uplink, which had 150% of the mean bitrate, and the site was lowered for 28 s: 4 of 4. Waiting for a second round would stall viewers on a link that has shrunk, so the manual now says to size for the largest round |
| P30 | 1101513 | `dead-edge-counts-too-long`: other sites' figures do not age |
| P30 | 1101517 | [Fixed](bugs/redirects-to-a-dead-edge.md): old polls revive a dead edge |
| P30 | 1101508, 1101515 | `dead-edge-counts-too-long` (1,028 and 1,090 ms) |
| P30 | 1101017, 1101212 | The recorder's: an edge in a crash loop counts as dead from its first death, but had answered 0.7 and 0.2 s before |
| P33 | Spot checks | `restart-loop-takes-places` in 6. Two more were not repeated or traced: 300 masters and playlists a second (2 of 24 newcomers refused, on a loaded machine), and slow readers just after a greedy download on a 40 Mbit/s link (13 of 24; alone on 60 Mbit/s, none) |
| P34 | Several runs | Start-up, segment wait and publish to fetched missed their guards in 2, 3 and 2 runs. Not traced |
| P35 | 1101515 | 60 fetches for 57 segments by the metrics, in a span that began 1.9 s before a shield was cut off. `fetchesAddUp` held. Not traced |

**P37.** A 30-minute churn of sessions, runs, events and channels (new channels met `max_channels`), and the caps under rewinds, clients that stop reading and two hung origins. Caches and routers stayed flat, and so did descriptors and disk.
The origin that took the uploads grew by 0.27 MB a minute, which fits `Echoes` in `src/ingest/gateway/gateway.cc` (cleared at 64 MiB), and the other two by 0.05. Neither was followed to its bound, and the table does not count them. O's `flat` was never met.
**P46** does not retry the two known `stolen-edge-*` issues; the control showed that an edge still lowers its own site. **P4, P6 and P11** had kills, but no real power cut.

Left out of the counts:
- O 1101511, whose data folders the tester deleted by mistake while it ran (it then showed one stall and one late repair).
- R 1101300, a trial on the loaded machine (4 uploads of 1.1 to 1.2 s, among 16 lags).
- The first run of V 1101813, with `format` 2, whose delta updates may skip discontinuities, which that checker cannot follow. It was run again without delta updates.
- A first run of `players.test.mjs`, which could not start in the tester's network namespace.
- Repeats of 1101001, 1101003 and 1101506, and two exploratory scripts (last redirect 0.99 to 1.15 s after a death, which is the known issue).

## The check of b0b8bce

By a tester who wrote none of the code, in 15 minutes. Two fixes were undone after it, and five mended. R ran on one core and O on three, on a shared machine. (+n) are misses near a lag, which are void.
R was the mended one, and cleared its clients' marks in the firewall. Three O runs had an upgrade from 5c03064, not from 919eca0.

| | Held | Broke | Void |
|---|---|---|---|
| The second recorder (R), seeds from 1201001, 1201101, 1201201 and 1201301, 14 with mutual TLS | 23 | 6 | 4 |
| `tests/outside` (O), seeds from 1201501, 1201601 and 1201701 | 12 | 4 | 3 |

| | Broken of judged |
|---|---|
| P1 | R bytes 0 of 117725; O bytes 0 of 2794048 |
| P2 | R whole bodies 0 of 397351; O wholeBodies 0 of 1404353 |
| P4 | R on two disks 0 of 37606; O storedTwice 0 of 14015 |
| P5 | R 200 is true 0 of 51366; R acknowledged is listed 0 of 24103; O repliesAreTrue 0 of 28615 |
| P7 | R old segment in 4 s 0 of 32095; O noErrors 0 of 1396821 |
| P8 | R upload in 1 s 0 of 78145 (+206); O publishing 0 of 73120 (+7) |
| P9 | R repaired in 30 s 0 of 305; O repairedInTime 0 of 159 |
| P10 | R repaired means whole 0 of 401; O repairIsReal 0 of 159; O rotShows 0 of 4 |
| P11 | R any two disks are enough 0 of 33; R nothing lost when all die 0 of 20592; O nothingLost 0 of 31376 |
| P12 | R not refused 1 of 130981; O neverRefused 2 of 89229 |
| P13 | R faithful 9 of 164332; O faithful 0 of 1519175; O lateRunsStayWhole 0 of 887 |
| P15 | O backupTakesOver 0 of 827 |
| P16 | R end in 4 s 0 of 46; O endsAreReal 0 of 992; O endsShow 0 of 470 |
| P19 | R never backwards 0 of 266278; O neverBackwards 0 of 1094663 |
| P20 | R entries stay 0 of 2562855; O entriesStay 0 of 262282 |
| P21 | R fetchable in 4 s 0 of 7796 (+23); O fourSeconds 0 of 95368; O idleEdgesShow 0 of 158 |
| P22 | R answered 7 of 168203 (+1); R playlist not refused 0 of 240955; O answered 9 of 209278 (+4) |
| P24 | R blocking reload 0 of 2687; O formsAgree 0 of 2275; O reloadsBlock 0 of 716 |
| P25 | R no stalls 0 of 2280 (+14); O noStalls 0 of 5867 (+33) |
| P26 | R master is 200, 302 or 503 0 of 42333; O admission 0 of 16761; O retriesAreShort 3 of 2444 |
| P27 | R admitted while there is room 0 of 27808; O fleetIsUsed 0 of 8880; O roomIsUsed 0 of 2828 |
| P28 | O reserveIsKept 0 of 5513 |
| P29 | R no causeless lowering 0 of 171164; O ceilingHolds 4 of 3166; O bitrateIsKept 0 of 1989 |
| P30 | R no redirect to an edge dead for 1 s 10 of 3026 (+1); R redirects are sound 0 of 11177; O redirectsAreSound 0 of 7106; O redirectsLeadToLife 1 of 5340 (+8) |
| P34 | O Start-up (runs) 0 of 16 (+3); O Segment wait (runs) 3 of 16 (+3); O Publish to fetched (runs) 3 of 16 (+3) |
| P35 | R origin fetches 0 of 29426; O fetchesAddUp 0 of 16163; O originFetches 0 of 142 |
| P40 | O noCrashes 0 of 268 |
| P41 | R recovers by itself 0 of 71 |
| P50 | R a node is ready again in 4 s 0 of 1220 (+15); O readyInTime 0 of 659 |
| P53 | O upgradeWorks 0 of 3 |
| P54 | R end holds 0 of 225; R orders succeed 0 of 145; R take-down holds 0 of 136; R uploads barred 0 of 1658; O ordersHold 0 of 162; O ordersSucceed 0 of 74 |

**Not judged:** P3, P6, P14, P17, P18, P23, P31, P32, P33, P36, P37, P38, P39, P42, P43, P44, P45, P46, P47, P48, P49, P51, P52, P55, P56, P57, P58. The earlier spot checks were not repeated. P4 and P11 had kills, but no real power cut.

| Row | Seed | Cause | 230f95c, same seed |
|---|---|---|---|
| P12 | 1201701 | `unnamed-replies-in-doubt`: a first playlist overtook its segment | The same |
| P12 | 1201303 | A playlist had gone to a mute origin, and its retry came 3.2 s after its segment was made, when another rendition stood in. R excuses only late segments | Void |
| P13 | 1201104, 1201105 | `repeat-at-a-restart`: the origin logged a gap at that number | The like in 1201104, among other misses on loaded cores; 1201105 held |
| P22 | 1201601 | `crowd-starts-slowly`: nine masters got nothing for 2 s in a crowd, at an edge that held others for up to 2.1 s and then refused | One such master |
| P22 | 1201307 | An edge could reach one shield only, which lost packets for 3.8 s. It closed its port, and opened it 1.3 s after the loss had ended, where R allows 1 s. Not traced further | Not seen in two runs, nor in a repeat on b0b8bce |
| P26 | 1201501 | Three `Retry-After` of 16 and 17 s, over O's limit for that load but within the row's 60 s, 2 s after that edge's cut had healed. Not traced | Not seen |
| P29 | 1201501, 1201703 | Reads as `undated-joiner`: after a restart one first segment was 1.5 s late, and two segments passed an operator's ceiling | One segment in 1201501; 1201703 was not run |
| P30 | 1201002 | New: an edge that gets SIGTERM closes its port at once, but is offered until a second after its exit | The same in a spot check, as is 5c03064 |
| P30 | 1201501 | Reads as `cut-off-router-guesses` (1,211 ms) | Not seen |
| P30 | 1201105, 1201305 | R counts an edge in a crash loop as dead from its first death. It had last answered 0.5 s and 1.05 s before the first such redirect, so the second is `dead-edge-counts-too-long` | 1201105 held; 1201305 was not run |
| P34 | Several runs | Segment wait and publish to fetched missed their guards in 3 runs each. Not traced | Not compared |

The last fixes were also tried on real processes. These are not in the counts above, and scripts that broke were repeated, so they are no rates.

| Tried | b0b8bce | 230f95c |
|---|---|---|
| P30: a dead edge comes back after a shield's cut | 0 of 4 | 4 of 4 |
| P30: redirects for 1.9 to 2.05 s after SIGTERM, with a reply under way | 5 of 5 | 5 of 5 |
| P54: a scripted packager that never restarted is back on air after `end` | 0 of 76 | 12 of 76 |
| P54: a scripted restart that counts from 0 begins no event | 0 of 142 | 0 of 142 |
| P54: a restarted ffmpeg backup is refused after 10 minutes of standing by | 0 of 7 | 5 of 7 |
| P54: ffmpeg with `epoch` numbers and segments of 3 and 1 s stays refused, if its restart loses the first playlist | 6 of 6 | 0 of 3 |
| P54: a scripted restart that reads its playlist back stays refused (5c03064: 0 of 24) | 20 of 24 | 12 of 24 |
| P13: an unnamed fMP4 run dies just after a late discontinuity, and that segment is listed twice (5c03064: the same) | 15 of 15 | 15 of 15 |

## The check of the new ingest engine (07b3577)

By a tester who wrote none of the code. The same set of runs was made on ec3727f, and on fresh seeds on 07b3577, after two more fixes in ingest.
The machine's load was 67 to 120 on 32 cores. (+n) are misses near a lag, which are void. Both void runs had the default crowd, which their cores could not drive. The others had a crowd of 60.

The second recorder (R) was changed to demand the 503 of a blocking reload, and to order ceilings all the time in three runs of eight. In two, a TUN device added
60 or 80 ms to each round trip to an origin or shield. Two had 16 unnamed packagers that restart every few segments.

| | ec3727f, seeds from 7601 | 07b3577, seeds from 7701 |
|---|---|---|
| R: held, broke, void | 5, 3, 0, with 476 faults | 6, 2, 0, with 588 faults |
| `tests/outside` (O) | 3, 0, 1, with 176 faults | 3, 0, 1, with 186 faults |

| 07b3577 | Broken of judged |
|---|---|
| P1 | R 0 of 26,906; O 0 of 469,422 |
| P2 | R 0 of 108,009; O 0 of 235,609 |
| P4 | R 0 of 11,199; O 0 of 2,902 |
| P5 | R true 200s 0 of 15,369, listed 0 of 8,082; O 0 of 5,726 |
| P7 | R 0 of 6,079; O 0 of 234,711 |
| P8 | **R 6 of 10,588, and with unnamed restarts 9 of 11,222,** all at a distance; O 0 of 13,879 (+69) |
| P9, P10 | R 0 of 74 and of 99; O 0 of 23 and of 24 |
| P11 | R 0 of 4,786; O 0 of 6,340 |
| P12 | R 0 of 17,642, **and with unnamed restarts 2 of 16,227;** O 0 of 17,393 |
| P13 | R 0 of 33,006, and with unnamed restarts 0 of 21,308; O 0 of 295,617 |
| P15 | O 0 of 165 (+1) |
| P16 | R 0 of 25; O 0 of 105 |
| P19 | R 0 of 73,516, of which 3,558 were under a ceiling; O 0 of 187,742 |
| P20 | R 0 of 671,527; O 0 of 45,880 |
| P21 | R 0 of 2,824; O 0 of 18,895 |
| P22 | R 0 of 37,575; O 0 of 17,371 (+304) |
| P24 | R 0 of 671, and 0 of 12 timeouts; O 0 of 155 |
| P25 | R 0 of 439; O 0 of 608 (+8) |
| P26 | R 0 of 12,500; O 0 of 1,579 |
| P27, P28 | R 0 of 8,625; O 0 of 1,414 and of 739 |
| P29 | R 0 of 40,614; O 0 of 955 |
| P30 | R 0 of 3,735; O 0 of 1,367 |
| P34 | **Not shown.** Of O's three valid runs, all missed publish to fetched (1.03 to 1.14 s) and two the segment wait (0.51 and 0.82 s). Each had 14 lags or more |
| P35 | R 0 of 8,558; O 0 of 2,977 |
| P40, P41, P50 | O 0 of 55; R 0 of 18; R 0 of 245 and O 0 of 73 |
| P53 | O 0 of 1, from 0.2.0 |
| P54 | R 0 of 269; O 0 of 35 |

**Not judged:** P3, P6, P14, P17, P18, P23, P31 to P33, P36 to P39, P42 to P49, P51, P52 and P55 to P58. P4 and P11 had kills but no power cut, and no run lasted P7's ten minutes.

On ec3727f, P8 broke 4 times at 80 ms, and with unnamed restarts P12 once and P13 4 times. Those four came from two restarts whose first playlist overtook its file, just after a process
had died with only a first segment sent. The dead one's segment was listed among the new one's. Nothing shows that 07b3577 cures that.
The late uploads that were read took 1.03 to 1.15 s, or were given up at 1.1 s. At 100 ms, 0.2.0 misses P8 too, and both releases now and then fetch a segment twice with no fault (1 of 1,123, and 2 of 1,114 in 0.2.0).

### What it found

Each was cut down to a short script or a pair of encoders, and also run on 0.2.0.

| Fault | 0.2.0 | 07b3577 |
|---|---|---|
| A run died before one rendition's first playlist. That rendition of its restart joined the dead run, and the others were refused as a second encoder's and froze | Right | Fixed |
| An upload that lay at a cut-off origin put the end off to 5.7 s, in numbered runs too | 3.4 s | Fixed |
| `switch` to the source on air stayed pending, and later took the air from a healthy backup | Right | Fixed |
| An MPEG-TS rendition that a restart left short repeated a segment, though another could stand in | Right | Fixed |
| A second ffmpeg starts at the same URL 1.1, 1.4 or 1.8 s after the first. Its first segment is listed, and the first's follow with no discontinuity | Wrong at all 8 offsets from 0.2 to 2.5 s | **Wrong at those 3** |
| After a life of one segment, a restart's first playlist overtakes its file. It gets 409, "too late", and the file is never listed | 409, but listed | **Open** |

The two encoders seemed cured in three runs at one offset, 0.7 s, which was near the edge of the fault. Only a range of offsets showed otherwise.

### By hand, with ffmpeg 5.1 and 9

Each listed frame was decoded and matched with the source's.

| Tried | Result |
|---|---|
| Ten kinds of encoder that restart five times at a fixed URL, with and without origins pausing and dying | Nine were whole. One that made the same bytes each time lost its life of one segment |
| `sources` | The main took the air back about 12 s after its first segment, and the backup covered its death |
| Seven channels through `tidewave push`: a leader killed, one paused for 12 s, all cut off for 21 s, and an encoder killed three times | No finished segment was missing |
| An upgrade from 0.2.0 under nine channels (3177de6) | What was listed stayed, live events went on, orders held, and old sessions got 403. The `dash` muxer's segment from the moment of the stop never came |
| `tidewave restore` (3177de6) | It went back to the backup and ended the sessions. It refused running nodes and an empty folder, but **took a backup with no segment files without a word** |
| gzip, names in the query, and 400 damaged segments | No crash. A cut gzip file got 413, which is fixed |
| HTTP/2 on loopback (before the new engine) | Streams ended in the order of their priorities, and SIGTERM failed none of 506 requests. Pacing on a narrow link was not tried |

## The check of streams, regions, the archive and access (7d03331e)

By a tester who wrote none of the code. The first runs were on 7d03331e, with a load of 70 to 175 on 32 cores. The later ones were on 9f11a240 and 3e355f3b, after the fixes, with a load of 40 to 70.
(+n) are misses near a lag, which are void.

`tests/outside` (O) gained `revocationsHold` and `rangesAreExact`. Their channels first started with the others, and made `originFetches` miss in every run but one, since it counts fetches against the recorded segments alone. They now start after the first fault.

The second recorder (R) gained clients that play by time, disk caches that are damaged every 20 s, and whole regions that are killed, emptied, paused or cut off. In five runs a TCP relay put three regions 70 ms apart.
Four of its runs and two of O's lasted 280 to 440 s, so that disks were lost across seals.

| Broken of judged | First: R 6 runs with 1,233 faults, O 14 with 542 | Later: R 3 with 847, O 2 with 167 |
|---|---|---|
| P1 | R 0 of 58,179; O 18 of 1,935,932, all false alarms | R 0 of 48,006; O 0 of 190,190 |
| P2 | R 0 of 199,595; O 0 of 973,965 | R 0 of 152,785; O 0 of 95,415 |
| P4 | R 0 of 16,758; O 0 of 10,888 | R 0 of 11,916; O 0 of 1,121 |
| P5 | R 0 of 37,751; O 0 of 24,941 | R 0 of 21,949; O 0 of 2,487 |
| P7, an old segment in 4 s | **R 8 of 15,859** (+10) | R 0 of 18,523 |
| P8 | R 0 of 38,654 (+159); O 0 of 66,209 (+1,045) | **R 2 of 22,751,** unnamed restarts; O 0 of 6,256 |
| P9, P10 | R 0 of 153; O 0 of 111 | R 0 of 153; O 0 of 20 |
| P11 | R 0 of 10,555; O 0 of 24,205 | R 0 of 7,516; O 0 of 2,592 |
| P12 | R 0 of 57,951; **O 6 of 78,843** | **R 2 of 33,189,** unnamed restarts; O 0 of 7,938 |
| P13 | R 0 of 109,386; **O 32 of 1,318,191** | R 0 of 73,598; O 0 of 126,518 |
| P15 | O 0 of 887 (+3) | O 0 of 87 |
| P16 | R 0 of 26; O 0 of 164 (+3) | R 0 of 30; O 0 of 27 |
| P19 | R 0 of 128,993; O 0 of 727,485 | R 0 of 95,697; O 0 of 72,605 |
| P20 | R 0 of 1,456,449; O 0 of 202,430 | R 0 of 1,239,753; O 0 of 19,574 |
| P21 | R 0 of 3,499 (+4); O 0 of 72,176 (+453) | R 0 of 2,681; O 0 of 7,224 |
| P22 | **R 14 of 210,706** (+12); O 0 of 182,453 (+5,567) | R 0 of 169,015; O 0 of 8,619 |
| P24 | R 0 of 1,371; O 0 of 813 | R 0 of 1,082; O 0 of 81 |
| P25 | R 0 of 537 (+4); O 0 of 5,327 (+905) | R 0 of 359; O 0 of 203 |
| P26 | R 0 of 22,108; O 0 of 11,172 | R 0 of 15,577; O 0 of 440 |
| P27, P28 | R 0 of 15,406; O 0 of 8,621 and of 5,439 | R 0 of 12,240; O 0 of 261 and of 224 |
| P29 | R 0 of 113,445; O 0 of 1,949 | R 0 of 88,452; O 0 of 212 |
| P30 | R 0 of 5,596; **O 3 of 3,949** (+1) | R 0 of 3,903; **O 1 of 113** |
| P34 | Missed in most runs, which had up to 972 lags | Met in both: at worst 272, 147 and 861 ms |
| P35 | R 0 of 14,869; O 0 of 12,550 | R 0 of 8,490; O 0 of 1,167 |
| P40 | O 0 of 195 | O 0 of 30 |
| P53, from 0.2.0 | Not judged | O 0 of 1 |
| P54 | R 0 of 1,416; O 0 of 182 | R 0 of 654; O 0 of 20 |
| A revocation holds in 2 s | O 0 of 928 | O 0 of 376 |
| A range lists what live did | R 0 of 211,843, of which 18,105 were old enough to be sealed; O 0 of 35,564 | R 0 of 190,079, and 11,072; O 0 of 10,050 |
| A range never goes backwards or changes | R 0 of 168,316 | R 0 of 150,421 |
| A range's playlists are given | **R 22 of 8,196** | **R 40 of 7,230** |
| Its files are given | R 0 of 10,798 | R 0 of 9,501 |
| A master has backups in both other regions | Not judged: R wrongly asked that of `?stay` too | R 0 of 233 |

Five more short runs on 3e355f3b broke nothing, though one of them judged too little for a verdict.

- P1: O's player fetches declared gaps, and the judge takes their empty 200 for wrong bytes. That is still so.
- O's P12 and P13 are all from one run, just after the machine had stood still for 5 s. A backup's segment was listed after the main's of half a slot later, and a playlist whose file came 11 s after it got 412. The first was [traced and fixed later](ingest-numbered-runs.md#a-backup-that-is-catching-up).
- P30: a router, and an edge, that were cut off from all nodes sent viewers to a silent edge.
- The ranges that we read lay wholly in an encoder's downtime. Their master is 200 and their playlists are 404.

**Not judged:** P3, P6, P14, P17, P18, P23, P31 to P33, P36 to P39, P42, P45 to P49, P51, P52 and P55 to P58. There was no power cut, and no run lasted P7's ten minutes.

### What it found

| Fault | State |
|---|---|
| An old segment hung for 5 s or more on a sound edge, which asked its neighbours 400 times a second meanwhile. 0.2.0 had no miss in 4,149 on that seed | Fixed in 9f11a240 |
| A revoked viewer played again after `session_lifetime` had been lowered | Fixed in 822d1c06 |
| With two regions dead, the third redirected ended events to them, in place of using its lease | Fixed in fef3ac77 |
| With no `rewind_window`, a session could play the past by renaming its playlist | Fixed in fcec5c63 |
| The same by DASH's segment numbers | abbacd09 came too late to be checked here |
| `save` left out a second event without a word, and `start=0` was refused with an `end` | Fixed in fcec5c63 |
| ffmpeg 9 opened no range and nothing that was saved | Fixed in 9f11a240. It still prints an error |
| With 80,000 retained files, an origin needed 36 s to be repaired after a kill, and with 72,000 an empty one 38 s, on busy cores. The guarantees say 30 s for one channel | Open |

For the first, we guessed that the budget for hedges ran out, and pausing owners and shields by hand showed nothing. Reading the edge's counters before and after each slow request showed the cause in one run.

### By hand

| Tried | Result |
|---|---|
| 40,001 segments in each of two renditions, while the leader was killed or emptied in turn, and then all nodes died | One rendition was read back by ranges. All were listed rightly, and 2,007 that were fetched were whole |
| ffmpeg in fMP4, killed once. Then each origin lost its disk in turn, and `save` ran | All 241 s were there |
| Revocation by `sub`, `sid` and id, across restarts, `take-down` and a lost disk; bound sessions; countries and blackouts | All held. A cut-off edge stopped at the end of its lease |
| 20 viewers of a paid channel at edges with 6 places, and a CDN that then died | 14 overflowed. Altered URLs and pulls with no key got 403, and steering led back |
| DASH under 59 faults, ceilings and encoder restarts | None of 1,243 MPDs went backwards or changed a segment. 167 segments had their listed times |
| Four newcomers a second at a link of 150 Mbit/s with `link_rate`, which was then halved | 61 were admitted, and then lowered. No stall in 3,437 segments |

## The check of parts, joins and the channel API (2dfc6a57)

By a tester who wrote none of the code. The first runs were on 2dfc6a57, with a load of 70 to 145 on 32 cores, and the last on 03d547a9. Up to five clusters shared four cores.
(+n) are misses near a lag, which are void. Nearly all fell into a crowd, so admission's deadlines in crowds have no verdict from this check.

`tests/outside` (O) gained `--parts`. R is the second recorder. P7 in O counts errors, not times.

The table that stood here had been made from no runs, and said "Not judged" in every row. Those counts are lost. [The next check](#the-check-of-all-127-promises-a1d0b0bd) has true ones.

P30's miss is `cut-off-router-guesses`. P34 was met in the last two runs, which had few lags and no crowd, and missed in the two before.

**Not judged:** P3, P6, P14, P17, P18, P23, P31 to P33, P36 to P39, P42 to P49, P51, P52 and P55 to P58, and low-latency players' stalls. There was no power cut, and no run lasted P7's ten minutes.

### What it found

The first two came from four more runs, which the table leaves out. Their chunked packager lost a tenth of its segments midway, and three had a backup and `switch`. Their parts' bytes and listings held.

| Fault | State |
|---|---|
| A `switch` in mid-segment got the punctual encoder 409 "came too late" for five playlists: 108 of 2,255 uploads, some after a lag's takeover | Fixed in 03d547a9, and then 0 of 1,059 |
| After each restart, a shield asked two origins for a few deleted parts. 3 of 480 were fetched 19 times, where the bound was 18 | Open. The likely cause is that a shield counts its prefetch horizon from the end of each batch with which it catches up |
| Parts leave the playlist early before a segment that has none | Deliberate, as hls.js froze. The manual now says so, and `partsStay` allows just that. It had found 293 such cases in three of the first runs |
| `bytes` took a declared gap's empty 200 for wrong bytes | The check is mended |

### By hand

| Tried | Result |
|---|---|
| Four writers raised a setting by `If-Match`, under 121 faults of origins and shields, in two runs | None of 2,385 reads was stale, none of 824 values was won twice, and 570 reads after all nodes and a disk died were right. 128 of 128 looks at edges had `require_entry` in 4 s |
| Five edges joined at once with `--max-edges 3`, in the same runs | Three got in. 33 restarts, 7,243 playlists and 3,965 segments were right. A lease of 30 s freed its place after 32 s. In the run that revoked, all three exited with 1 |
| Open segments of six channels, while each origin lost its disk in turn, caches went cold and all nodes restarted, in three runs | 1,673 listed parts were given, and each of 72 fetches of a torn segment was its parts |

The first two were not repeated on 03d547a9, which refused their `cluster.toml` for its lack of `require_entry`.

## The check of all 127 promises (a1d0b0bd)

By an independent tester (a model) of the core, with a recorder of its own: eight runs on fresh seeds with 888 faults, one pass over the operator's tools, and 27 scripts of known bugs.
The runs had HTTP/2, mutual TLS, proxies before the origins, far origins with bad disks, and a million revocations. No confirmed data was lost. 106 promises held and 21 broke.
The same check of c490831a had found 96 held, 28 broken and 3 unjudged.

"Thin" promises held in under 40 cases. The known issues of ingest, overload and security were not played, so a promise that only they break counts as held. Nobody else has read the tester's changes to its judge.

| Promises | Cases | Thin | Broken | By |
|---|---|---|---|---|
| Bytes, 3 | 143,212 | 0 | 1 | cut HTTP/2 bodies |
| Publishing and durability, 15 | 368,792 | 2 | 3 | repair fills the links; changed on purpose: `second-restart-stops-publishing`; `repeat-for-a-gap` |
| Playlists, 6 | 1,840,038 | 0 | 1 | a start-over lists what expires |
| Overload and failover, 10 | 107,046 | 4 | 3 | `silent-site-stalls-all`; repair fills the links; rewinds fill the links; a hung cache disk; a start-over lists what expires; `cut-off-router-guesses` |
| Bounds, 7 | 11,132 | 4 | 0 |  |
| Security, 8 | 55,975 | 6 | 1 | changed on purpose: a restart of all origins and shields ends sessions; `sessions-outlast-their-end` |
| Operations, 9 | 24,024 | 4 | 1 | changed on purpose: an upgrade ends sessions |
| Ingest's contract, push and sources, 13 | 167,605 | 6 | 0 |  |
| Origins under load, and regions, 6 | 10,436 | 3 | 0 |  |
| Lost sites, no quorum, and other CDNs, 9 | 26,108 | 1 | 5 | `players-with-no-way-out`; healthy sites are taken for dead; replays stop without the origins; `revocation-is-outlived` |
| The past, 9 | 84,617 | 2 | 3 | `past-by-guessed-numbers`; a hung cache disk; rewinds fill the links |
| Access, 8 | 12,511 | 5 | 1 | `spread-sharing-unseen` |
| Joined edges and the channel API, 7 | 110 | 6 | 0 |  |
| DASH and low latency, 7 | 211,342 | 0 | 2 | `hinted-part-404`; an empty part has no digest |
| Backup, upgrade and truthful reports, 10 | 35 | 10 | 0 |  |

An earlier run had once seen `take-down` claim every edge while one was paused. By reading, the command left out any edge whose connection was refused. It now names those too, and this check's two tries held.

## Changing keys and settings

`--rules` was added after testers (models) had found nodes that went by old keys. Two runs of 55 s with cuts, one of them harsh, had 38 faults. None of 2,351 withdrawn or missing keys was taken, and none of 2,203 good ones got 401 or 403.
One run was void: three newcomers were sent to the joined edge up to 1.07 s after its death, near a lag. That is within the known issue `dead-edge-counts-too-long`.
It has since learnt to change `cluster.toml` and the keys of `tidewave rotate` too, and so caught a joined edge that took a retired key.

## All 127 promises on 28f6bc1e

An independent tester (a model) made 42 runs on fresh seeds, with 2,912 faults. 106 rows held, 21 broke, and none went unjudged. Nobody else has checked its judge, which noticed 26 or 27 of 28 spoilings.
The machine was busy, and about 1,000 misses while the clients lagged were not judged. P24 and P29 held here, but broke in other runs, by [a thawed edge](bugs/frozen-blocking-reload.md) and by `lossy-relays`.
Power cuts, browsers, stolen nodes, floods and long soaks were not tried.

| Broken row | Cases | By (broken cases) |
|---|---|---|
| P7 | 174,413 | changed on purpose: a restart of all ends sessions (15) |
| P8 | 50,037 | an upload of 1.6 s on busy cores, untraced (1) |
| P11 | 7,763 | changed on purpose: second-restart-stops-publishing (1) |
| P12 | 181,321 | changed on purpose: uploads must identify their start (1); outage-between-variants (1) |
| P13 | 378,260 | late-or-gone (1); repeat-for-a-gap (5); entry-over-target (79) |
| P19 | 246,609 | frozen-machine (10) |
| P22 | 751,259 | changed on purpose: a restart of all ends sessions (53) |
| P25 | 2,492 | silent-site-stalls-all (26) |
| P30 | 51,882 | cut-off-router-guesses (5) |
| P43 | 178,151 | [new sessions refused](bugs/new-session-refused.md) (1); sessions-outlast-their-end (1); changed on purpose: a restart of all ends sessions (19) |
| P53 | 10 | changed on purpose: an upgrade ends sessions (2) |
| P54 | 3,631 | unheard-encoder-outlives-an-end (1) |
| P59 | 6 | replacement-never-came (1) |
| P60 | 6 | diverged-copy-first (1); restart-unseen (1) |
| P78 | 2,086 | players-with-no-way-out (1) |
| P86 | 15,825 | revocation-is-outlived (1) |
| P95 | 350 | save-misses-an-expired-event (1) |
| P98 | 3 | spread-sharing-unseen (1) |
| P113 | 22,912 | hinted-part-404 (72); the same after a stalled uplink (2) |
| P116 | 23,829 | torn-segment-overstated (1) |
| P124 | 5 | a mistake of the check, since mended (1) |

## All 166 promises, on 44fcb374 and fcf485b3

By an independent tester (a model), on four busy cores. It added 14 rows for 0.5.0 to the 152 of 0.4.0: the proof, rolling upgrades, levels, `apply` (two), certificates, an origin set aside, the client library, steering, reserves, the queue, exclusive sites, ISP ceilings and slow shields.
In 15 runs of its recorders, with 411 faults, **148 rows held, 12 broke, and 6 were not judged.** No run lost confirmed data, served wrong bytes or sent a playlist backwards. All 14 new rows held, with viewers on TLS and HTTP/2.

| Broken row | Cases | By (broken cases) |
|---|---|---|
| P7, P43 | 55,741 | changed on purpose: a cold start ends sessions (7); `sessions-outlast-their-end` (1) |
| P11 | 42 | changed on purpose: a second origin that restarts before the first is set aside stops publishing (1) |
| P12, P60 | 25,575 | changed on purpose: a URL needs a run number (1), and a second encoder closes the run (1) |
| P13 | 190,914 | `entry-over-target` (20), `repeat-for-a-gap` (2) |
| P25 | 727 | `silent-site-stalls-all` (1) |
| P78 | 262 | `players-with-no-way-out` (1) |
| P86 | 3,123 | `revocation-is-outlived` (1) |
| P88 | 2,144 | changed on purpose: sound follows the variants' cuts (81) |
| P98 | 3 | `spread-sharing-unseen` (1) |
| P113 | 4,259 | `hinted-part-404` (18) |

P29, P30 and P33 held there, and broke in the runs below. P35 held in 3,400 cases, also with regions mute, so the earlier case of 7 fetches did not recur and stays untraced.

| Run of `tests/outside` | Result |
|---|---|
| Seed 17, with `--cuts --rough 4 --orders --rules --relentless` | 17 of 390 redirects led to a dead edge, from [a router whose timeline was behind](bugs/redirects-to-a-dead-edge.md). That is fixed. Of two runs afterwards, one held in all, and one was void, as the machine fell behind 565 times. The void one had an origin whole only after 45 s, which was not traced |
| Through virtual cards, with a crowd of 250 on TLS and HTTP/2, once for each transport | No wrong answer and no stall. Both were void, as masters in the crowd took over 2 s near a lag |
| The same with links of 120 Mbit/s that limit admission | No wrong answer, no lowering, and no stall in 281 sessions (direct) and 291 (kernel) |
| With links of 40 Mbit/s | No wrong answer and no stall. The direct run was lowered after an edge died |
| A first direct run, whose routers had no HTTPS name to send viewers to | One stall of 21 ms after an encoder's restart. A backup died between its sound and its pictures, so the pictures had a gap and the sound repeated 2.7 s. The manual allows that repeat, and `faithful` does not |

On full links `fourSeconds` missed 218 of 7,252 cases, by up to 5 s in those that we read, and five rewinds waited over 5 s. We take both for downloads that got only spare capacity, as a probe fetches every rendition. That was not traced, so P21 has no verdict on a full link.

### The scripts of earlier bugs

Of 311 scripts, 291 said "fixed" at once, and six more on quieter cores or with a missing tool built. A seventh does with the new `--site-url`. None showed a regression.

| The other 13 | |
|---|---|
| Slow viewers behind an HTTP/2 proxy | [Only partly fixed](bugs/slow-viewers-behind-http2.md#what-is-left), and now a known issue |
| 4 | Known issues: `half-a-segment` (2), `shaka-shuns-its-backup`, and `rare-overload-misses` with one stall in 500 runs, as before |
| 2,400 cold rewinders | All stalled. The script needs five idle cores, so this is no verdict |
| 2 | No verdict, as on 0.4.0: one sends to a URL that is refused, and one's master gets 404 |
| 5 | Not run, as they need the program of 0.2.0 or 0.3.0 |

### Mistakes of the check

- Its fMP4 had one sample of 1.96 s, which push took for a hole and mended. Bytes then differed from the encoder's, though not from their checksum. With samples of 40 ms none did.
- Its HTTP/2 viewers closed their connection 2 s after each request, which frees a place. 84 then played on edges with 80 places, and 6 of 186 pairs left the queue out of order. With connections that stay, both held. A real player that does this would be miscounted too.
- An upgrade from 35fdfe4d refused 6 connections, as that build does not keep its ports. From `tidewave-earlier` none was refused.
- It once began to read a playlist too late for its window (P5), read a counter a tick early (P124), and expected steering's old URL (P78).

The first three runs were repeated after the mend, and are not in the table. The last three misses are not counted as broken.

### Left out

**Not judged:** P53, P122, P123 and P145, which need an earlier release's program, and P151 and P152. No run lasted ten minutes, and none had far regions, full processors, power cuts, browsers, or more than about 210 viewers.
The upgrade ran without faults. The pause at a second origin's restart was met by only 4 uploads, and 65 of the rows that held had under ten cases. Nobody has checked the judge of the new rows, and most of its checks were never seen to fail.

## All 171 promises after the last fixes, on e9fed163

By an independent tester (a model). The whole check ran three times on fresh seeds, as fixes were still landing: on fa720a82, 243ded07 and e9fed163. That is 51 runs with 1,171 faults, and none is left out.
**Of 171 rows, 145 held, 20 broke, and 6 were not judged.** No run lost confirmed data, served wrong bytes or sent a playlist backwards. On e9fed163 alone, 147 held, 16 broke and 8 were not judged.
The table leaves out the runs of `tests/outside`, which follow it.

| New row | Cases | Broken | Broken on b94c155a, before the fixes |
|---|---|---|---|
| P167. A redirected newcomer is not refused while sites have room, and gets at most seven redirects | 1,759 newcomers | 0 | 0 of 445. Nobody got over three redirects, so the new rule was not met |
| P168. Nobody passes a router's queue by asking an edge | 870 | 0 | 181 of 284 |
| P169. A viewer who changes channel keeps its place, and counts once | 15 | 1, before 05e60aff | 4 of 5 |
| P170. A torn segment has a stand-in or a gap in ordinary playlists | 90 | 0 | 8 of 8 |
| P171. The session log has whole replies exactly, and broken ones as far as acknowledged | 30 accounts | 0 | 5 of 10 |

| Broken row | Cases | By (broken cases) |
|---|---|---|
| P7, P43 | 179,657 | changed on purpose: a cold start ends sessions (12); `sessions-outlast-their-end` (3) |
| P8 | 16,408 | a slow restart, below (6) |
| P11 | 93 | changed on purpose: a second origin that restarts before the first is set aside stops publishing (3) |
| P12, P60 | 61,751 | changed on purpose: a URL needs a run number (3), and a second encoder closes the run (3) |
| P13 | 497,066 | `entry-over-target` (54), `repeat-for-a-gap` (1) |
| P25 | 3,539 | `silent-site-stalls-all` (16) |
| P29 | 24,187 | **new:** a short silence lowers a site, below (64) |
| P30 | 22,967 | `cut-off-router-guesses` (1), `dead-edge-counts-too-long` (1) |
| P36 | 3 | shields got three requests where two are allowed (1). It was seen once before, is not traced, and did not recur in six more tries |
| P78 | 1,141 | `players-with-no-way-out` (3) |
| P86 | 7,795 | `revocation-is-outlived` (3) |
| P88 | 8,867 | changed on purpose: sound follows the variants' cuts (271) |
| P98 | 9 | `spread-sharing-unseen` (3) |
| P113 | 11,133 | `hinted-part-404` (35) |
| P116 | 21,045 | `torn-segment-overstated` (88) |
| P117, P137 | 5,788 | **new:** push resumes late, below (24) |
| P169 | 15 | [a viewer lost its place on its kept connection](bugs/full-house.md#a-browser-that-changed-channel-lost-its-place) (1), fixed in 05e60aff |

### What is new, and still open

Each was seen once, on a machine that did not lag, and has no test.

| Fault | What is known |
|---|---|
| After its uplink had been silent for 16 s, push resumed a low-latency channel 12.4 s after the link came back. The bound is 12 s | Push logged "no reply in 15 s" for each origin. By reading, it waits out that timeout while TCP backs off |
| A site was lowered to its lowest rendition for 22 s, and was whole after 30 s | That began as its only edge came back from 0.9 s of lost packets. The edge was then silent for 7 s more. `delay-looks-like-a-full-link` names only a longer round trip |
| One segment of 415 was above an operator's ceiling | It was the first after a restart in fMP4. The lowest variant had lost the segment before, and its playlist came 46 ms after the higher one's. Not traced |
| A restart's first playlists took 2.1 s | The run before had died 0.4 s into its first uploads, and an origin went silent for 1.1 s. It looks like `changes-at-once`. Whether 867a9dd2's waits cause it is not known |
| An edge sent a viewer to another that had been dead for 1.55 s | It had itself been cut off for 0.9 s. The known issues say 1.15 s, and except only routers |

### Crowds, full links and both transports

| Runs of `tests/outside` | Result |
|---|---|
| A crowd of 250 on TLS and HTTP/2, three times on each transport | Five held in all. One with the kernel's TCP was void, as the machine fell behind 20 times, and had 25 stalls near those lags |
| The same with 150, on links of 120 Mbit/s, three times on each transport | No wrong answer, and no stall in 1,719 sessions. One site was lowered for 13 s, when an edge paused in a crowd. Three masters got no answer in 2 s (`crowd-starts-slowly`) |
| Three with `--cuts --rough 4 --orders --rules --relentless` | One was void, with 171 lags and no wrong answer. The others had the segment above a ceiling, and the redirect after 1.55 s. Other redirects to a dead edge came within 1.15 s |

On full links `fourSeconds` missed 330 of 10,376 cases, and this time we traced it. A probe fetches every rendition in one session, so its excess gets only spare capacity. It gives up after 1 s, and asks again.
Of 380 segments that a probe got late, a viewer at the same edge had 244 within 4 s, and no viewer asked for the rest in their first 3 s. So no viewer waited, and the probe is at fault. Eleven rewinds got nothing for 2 s, which we take for the same rule.
One redirect seemed to lead to an edge that had been paused for 4.6 s. It had been held, and was answered as that edge resumed.

The first of the three passes ran at a load of about 200 on 32 cores. One more of its runs had 19 stalls and 10 slow uploads while its own timers were up to 1.8 s late. The same story had none in the other two passes.

### The scripts of earlier bugs

All 311 ran on fa720a82, and 297 said "fixed". Two more did on e9fed163 with quieter cores, among them the 2,400 cold rewinders that had no verdict before. The other 12 are as they were:
four are known issues, one lacks the new `--site-url`, two give no verdict, and five need the program of 0.2.0 or 0.3.0.

### A second reading of the changed tests

We read every existing test and judge that changed between b94c155a and e9fed163, and found none that was eased without cause.

- The packager's oracle excuses one more discontinuity (824c9625), but only if another run's segment is listed in between. Seed 666000679 moved from a known issue to a limit, with the same symptoms pinned.
- The test of ISP routing is stricter again (a7c94414). The numbers that changed in steering's tests follow its period of 3 s.
- The audience's `batch` and `handover` hide no stall, refusal, lost viewer or lateness. A viewer who is refused before and after a handover counts twice. One whose handover is taken after its timeout plays twice, which nothing counts.
- `lost_site_stalls` also takes in a stall that comes minutes after the loss. No verdict reads it.

### Left out

**Not judged:** P53, P122, P123 and P145, which need an earlier release's program, and P151 and P152. The bound of 2 s for stock players at a silent edge needs browsers, so only steering's answers were judged (P161).
No run lasted ten minutes, and none had far regions, full processors or more than about 220 viewers. The upgrades ran without faults, and 42 of the rows that held had under ten cases.
Nobody else has read the judge of the new rows. Six trial runs while it was written are not counted. Two had mistakes of the check, and one showed P169's fault.
That one also refused a viewer who changed channel again before its first segment, as it held no place yet. The counted runs let it play first, so that case is not judged.
