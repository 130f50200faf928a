# One client's many sessions fill the uplink, and stall start-over viewers

**Fixed in part. Found by** an independent tester (a model) of the core, as a hole in [an earlier fix](heads-fill-the-uplink.md).

**How it showed.** One address sent 100 HEADs at a time over 50 sessions. A start-over viewer ran dry for 2.8 to 8.7 s, and a new one got 503.

**Cause.** Each session had at most two excess fills under way, but nothing limited their sum. And most of these requests were no excess at all, as 50 shares are more than the uplink carries.

**Fix.** A HEAD's fill always counts as excess, since no player waits for it. An edge has four places for excess fills, at which sessions take turns.
Each fill that takes under 0.5 s adds a place, up to half of what the uplink is given at once, and each slower one halves those added.

| Four segments of a player, beside 200 HEADs in 50 sessions, simulated at 1 MB/s | Time |
|---|---|
| Before | 18.4 s |
| With a fixed half of the uplink's places, the first try | 6.6 s |
| With places that follow the fills' time | Under 4 s |

**Cost.** Where every cold fill takes over 0.5 s, all of an edge's downloads together have four under way. That includes players that fill their buffers faster than their share.

**Test.** `Downloads.NorDoThoseOfManySessions`. On real processes, in one run, nobody ran dry or was refused.

## What is left

GETs that each keep within their session's share still queue with the players': the four segments take 19.7 s. `Downloads.NorDoGetsThatEachKeepWithinTheirSessionsShare` is expected to fail.
They look like 50 viewers behind one address, whom a fixed limit for each address would starve on a wide uplink too.

We expected a queue in which clients take turns to cure it, and built one. Each fill carried a checksum of its account or address to the site's owner and the shields, and clients took turns at each cache's places and in its window.

| Beside GETs in 50 sessions from another address | Without turns | With them |
|---|---|---|
| Four segments, simulated | 19.7 s | 14.6 s |
| Two viewers ran dry for, in 30 s on real processes | 6.2 and 0.8 s | 5.8 and 0 s |
| The same again | 2.4 and 7.9 s | 0.3 and 0 s |

A start-over newcomer got 503 in all four runs. The change is left out, as it is no cure, and a crowd behind one address would get only one turn. The simulation shows two further causes:

- An owner that has never fetched from a shield has no limit on its window. It asks for dozens of whole segments at once, which hold the link for 9 s.
- The download has a turn at each of the site's owners, and the player only at one.

Many sessions could likewise [take the places for ranges](many-sessions-take-the-ranges.md), which is fixed.
