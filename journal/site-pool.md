# Pooling a site's caches

## The problem

A cell carried about 550 viewers who start over, or 116 with shields 150 ms away, where the target needs 13,000 in a site. Every miss passed through one relay, which allowed 8 MiB in flight, and each edge could hold only a few percent of the
window, so nearly every rewound byte crossed the uplink.

## The design

An old segment's owner is the site's edge that ranks first for its checksum. Others ask it, and it asks the shields itself: a cold site would otherwise pull tens of Gbit/s through one relay's loop. An edge asks only those that rank above it, so no
two wait for each other. A fetch from an owner takes no place in the asker's queue, or two edges could fill their places waiting for each other's queues.

The owner writes what it fetches to disk, live segments too, so a site that showed the match live is warm already. In memory, copies of other owners' segments go first, down to a sixteenth. Otherwise half of each edge's memory would be copies.

The limits on rewinds in flight are granted once more for each 10 ms of round trip, up to 16 times, and only once while the link is full.

The disk cache has one file for each segment, named by its checksum and its place in the timeline. It syncs nothing and keeps no index on disk: every read is checked anyway, and 256 listings rebuild the index.

## What failed

| Tried | Result |
|---|---|
| Ask the second owner, and then a shield, only after a failure | A silent owner cost 3.0 s: the asker waited 1.5 s for it, and then the second owner did |
| Go to a shield once the owner has said nothing for 0.6 s | Under 1 s for that. But 8 of 60 simulated matches kept a viewer waiting for over 2 s. In five an edge was cut off from the shields, and as owner went on saying "ask again" |
| A plain time limit: the second owner after 0.1 s, a shield after 0.4 s. Pages go through the relays | None of 70. A silent owner costs under 0.5 s, for the first fetch or two of each edge |

The wrong guess was that an owner which answers will deliver. The hedge budget already keeps second copies that lose near a tenth, so the rule that protected the uplink was not needed.
The last row's two changes were made together, and not measured apart.

Recorded runs then showed old segments that hung for 5 to 12 s. A relay that has handed over is routed around at every refresh, but it stays an owner, so those fetches began again every 10 ms and never reached a hedge.
A fetch now begins again only if its new route lacks that source.

## Admission

What start-over viewers cost an edge in processor time and link is measured with everybody's. What was not measured is the path that old segments come by. While four of an edge's fills of them are over a second old, it turns away those who want to start over,
and nobody else. A player has 4 s in hand at that point. It reacts and does not predict, so a crowd that arrives within a second or two can still overfill the path.

## Lowering those who play the past

A ceiling lowered the live viewers and left these on the top variant, since their entries are listed already. So live viewers came last.

| Option | Why not |
|---|---|
| List other segments, or redirect to them | Promise 3 or promise 1. So a player that keeps its variant cannot be lowered at all |
| A sliding playlist that runs behind live | It could be lowered, but nobody could seek |
| Steer to a pathway with fewer variants | A single site has no steering, and DASH would need its own |
| Refuse the high variants | It stops every player that does not adapt |
| Hold the reply back, and then send it whole | hls.js takes its usual wait for the first byte out of its measure |
| **Spread the body over time** | Chosen. The others were only reasoned |

The rate is 1.25 times the ceiling for all variants, or a player would measure a fast link on the low one and come back up. The edge keeps a lower bound on each session's buffer, and finishes a segment while one more is left to play.
That needs no allowance for the round trip: what a viewer loses there shortens the next reply.

Under a ceiling of 400 kbit/s, hls.js and Shaka Player went from 900 to 300 kbit/s in 9 to 15 s, with no freeze over 0.2 s. hls.js began at an estimate of 47 Mbit/s on loopback, and needed six segments to forget it.
That is too slow to prevent a stall in a sudden overload. The limit for late old segments has not been tried with players.

## Figures

[The manual](../docs/reference/replay.md#measured) has them. The goal of 13,000 viewers in a site is not shown: its 30 edges and the client had three shared cores. With 3,000 they used two, and nobody stalled once all had arrived, nor when an edge died, but
133 stalls hit them and 1,549 the live viewers while they arrived. With 13,000 the cores were full and everybody stalled, though hits within the site reached 99.8%. It needs a run on about eight cores, which must also tell whether the stalls at arrival were the machine's.

From disk an edge does about half of what nginx does on a core. It reads each segment into memory and hashes it before the first byte, as promise 1 asks, where nginx calls `sendfile`.

Two changes, both since reverted, took that from 4.3, 4.6 and 4.7 Gbit/s a core to 6.4, 6.7 and 7.0, where the aim was 8 (medians of three passes, old and new side by side on a Zen 3 machine). They were not measured apart.
A file was read straight into the pages that it is sent from. And only its first read was checked by SHA-256: that read also took a GMAC of the checksum and the bytes, under a key that never left the process, and later reads had to match it.
XXH3 would be quicker still, but whoever can write to the disk could forge it. What is left is probably the zeroing of fresh pages, which led a profile before the change.

**Why ebb3d057 was reverted.** An independent reader (a model) found that the file's length went to OpenSSL as an `int`. On a real edge, a file that grew by 2 GiB after its first read aborted the process.
One that grew by exactly 4 GiB passed the check and stayed in the cache, as only its first bytes were covered. Nothing but the read's timeout of 500 ms kept it from a viewer.
The scheme itself held: flipped, cut, extended, swapped and deleted files of ordinary sizes gave no wrong byte in 5,845 answers, through restarts and a shield's death.
To bring it back, keep the length beside the tag and compare it first, test both lengths, and reword promise 1 and [the manual](../docs/reference/replay.md#disk-caches), which say that every read is checked by SHA-256. [That has since been done](disk-reads.md).
