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

## What we would do differently

Vary the format before the faults. About 200 runs on MPEG-TS missed what the first six runs of fMP4 showed.
