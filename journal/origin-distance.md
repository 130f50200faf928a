# Origins in three regions

## The problem

With 70 ms between origins, there and back, one faulty origin lost segments. Under 0.2.0, with five channels and the leader paused
for 15 s, an acknowledgement took 3.6 s, 29 segments were refused as too late, and 8 viewers stalled. Every scenario had had its origins on loopback.

## Whose time it was

`FarOrigins.*` plays the rehearsal's packager against real origins in virtual time. These are the longest waits from a segment's being due to its
playlist's reply, over eight moments of the fault, before any change.

| Fault | The packager sends to all three | To one, which it leaves after 0.6 s |
|---|---|---|
| None | 321 ms | 356 ms |
| A follower is paused; cut off | 321; 321 | 1,759; 1,688 |
| The leader is paused; cut off; killed | 714; 715; 750 | 2,279; 2,279; 1,887 |

So a follower's fault costs the origins nothing, and the leader's 0.4 s. The rest is the packager's. At each new origin it sends the master, the segment and the
playlist, one after another. That takes up to seven round trips, or 490 ms of its 600, so any further delay sends it on again.

Our first guess was ingest's wait for a file that another origin had been sent. The rebuilt engine gave the same table within 70 ms.

## Round trips

A packager that awaits each reply needs at least two, as each reply means that a second region has something. By count of the code:

| Step | Least | Here |
|---|---|---|
| The segment's bytes reach a second disk | 1 | 1 |
| Its name is committed | In the same | 1, and up to 1 for the entry under way |
| The playlist is committed | 1 | The same |

That is three to five, and 356 ms is five. Two ways down were not built then, and the first [has been since](pipelined-commits.md):

- Several entries under way would save up to two. Each is a decision on the ledger before it, so the leader would need a speculative ledger, and a change of leader several open positions.
- Sending the name with the bytes would save one, if a vote waited for the bytes. Then one large upload would hold up every channel's entry.

Replying before the name is committed would save as much, but a playlist sent to another origin could then find no file.

## Lost time

The loss was the origins' own fault. The leader gave up on a segment 2.5 s after its siblings, also when that segment had come in time and lay in an origin.

| Option | Verdict |
|---|---|
| Judge by an upload's time of arrival | The stand-in is listed before the leader hears of the upload |
| Hold the stream clock while any upload waits | One slow channel would put off every channel's backup encoder, and all expiry. Reasoned only |
| **Origins report each channel's delay, and its deadlines move by that** | Chosen: `ingest/delays.h` |

A delay is what an upload has waited beyond three times the least commit time. It counts twice, for the playlist behind the segment, for 3 s after its end, and up to 30 s.
An origin that has died reports nothing, so it holds nobody up.

Two versions measured too little, in `StarvedOrigins.*`:

| What counted | Result |
|---|---|
| A request's wait, if over 500 ms, or the age of the queue before the window | 2 segments of 4,800 lost in the one seed tried. Doubling timeouts keep a packager stuck for ten times any one wait |
| The whole time for which commits have been queuing | 2 of 21 seeds lost segments of the channel with priority, whose own queue kept emptying |
| **That time for any upload that is delayed by 200 ms** | None of 21 |

The price: while origins hold a channel up, its backup encoder and its stand-ins come later too.

## On real processes

The `far-origins` scenario, whose packager sends to all three, had at most 628 ms. The five faults below ran as twelve clusters at once on seven cores of a busy machine, once each. No run lost a segment.

| Fault | To all three: slowest reply, stalls | To one |
|---|---|---|
| The leader is paused | 943 ms, 0 | 3.7 s, 0 |
| A follower is paused | 889 ms, 0 | 3.7 s, 0 |
| The match's origin is paused | 870 ms, 0 | 4.1 s, 43 |
| It is cut off | 911 ms, 0 | 5.1 s, 3 |
| The leader is killed | 828 ms, 0 | 3.1 s, 0 |

So the packager that leaves after 0.6 s is no quicker than it was, and its viewers now wait for the segment where they used to get a stand-in. Beside only two other clusters, the third row had 3.8 s and 27 stalls. That stays open, as `packager-moves-late`.

In runs with a fault, listing took 0.9 to 1.3 s at p99 even for a packager that sends to all: `far-origins-list-late`. A release is one more commit, which may meet the change of leader. We did not trace that.
