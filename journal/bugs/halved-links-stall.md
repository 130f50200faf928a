# Viewers stalled when a link above the edges was halved

**Found by:** the review of release 5c03064.

**How it showed.** A round that was listed as the link shrank could not be lowered any more. At one half it takes 4 s by arithmetic, and the reference player had 4.36 s at worst.
Real processes at 10% of the bytes, on a machine with a load average of about 50. Stalls are read from `result.json`: the first "N stalls" of the output is a line of progress, and once misled me for an hour.

| Links | Before: slowest segment | Runs with stalls | After: slowest segment | Runs with stalls |
|---|---|---|---|---|
| One cell's uplink, halved | 4.0 to 4.8 s | 6 of 24 | 1.9 to 2.2 s | 0 of 6 |
| The same, cut to 30% | | Expected to fail | 3.0 to 3.1 s | 0 of 4 |
| Three cells' uplink, halved | 4.9 to 5.0 s | 3 of 3 | 2.2 s | 0 of 1 |
| Four shields' links, halved | 2.6 to 5.4 s | 4 of 30 | 1.5 to 2.4 s | 0 of 26 |

**Cause.** Nobody knows that a link has shrunk until a round crosses it, and by then that round was listed.

**Fix.** From format 4 a slot is listed only once the origins have committed its *release*, and a ceiling that falls covers all that its site has not been given.

- Each relay says in every poll how far it has fetched what its cell wants, or will have in 0.4 s. The leader releases a slot to a site on that word, 0.2 s after its commit at the soonest.
- Without that word the slot waits for 2 s, and a full link lowers its site in about 1 s. A site that is silent for 1 s is not waited for. An end or a new master releases everything.
- Any origin that hears the word may lift a hold. With the leader alone, one that was cut off from the shields cost a round 1.24 s.
- A raise still begins with the next round, so a raise that fails is caught in the same way.
- A ceiling stops the prefetches that it makes needless, and the second keepers' copies of those renditions once most sites are lowered.

Promise 3 needs nothing new. A release is an entry like any other, so a playlist is still a pure function of the timeline, and the read barrier orders its versions.

**Cost.** Publish to listed and fetched, p99, in small scenarios:

| | 198580a | Now |
|---|---|---|
| No fault | 467 ms | 705 ms |
| A slow shield (`slow-shield`, `storm`) | 467, 483 ms | 754 to 999 ms |
| Shields 80 ms from both tiers | 541 ms | 885 to 916 ms, and 1,063 ms in virtual time at 10% of the bytes |

So the guard of 1 s has lost its margin under a fault, which is the README's `late-release`. The timeline has one or two more entries for each round. A stolen relay can delay its own site's playlists by 2 s, and no other's.
Edges of 198580a cannot read a release, so that build must not share a cluster at format 4 with this one.

With `delta = "200ms"`, one real run each, the p99 fell from 934 to 721 ms in `faulty-relay`, from 895 to 786 in `slow-everything` and from 842 to 778 in `slow-shield`, and playlists waited no longer.
It was not made the default. With it, 15 small scenarios held with no allowance, and so did 750 seeds of the simulator. But a channel keeps its `delta` while it has any event, so those that run through an upgrade would still miss the guard.
And with shields 80 ms from both tiers, 12,810 requests of 26,502 were held, against 4,604 of 27,000, for a p99 of 789 ms from publication against 916. The planted bugs were not run with it.

**What failed.**

| Attempt | Outcome |
|---|---|
| A longer `delta` | At 1 s it cured a halved uplink only, and put every end over its 4 s. |
| A release after 350 ms, unless a relay raises an alarm | Built first. It cured the uplink. With full shields' links the alarm waits in the very queue that it reports, and the round was released unlowered. A word that must arrive fails on the safe side. |
| Vouching 1 s ahead of the bytes | The small renditions come over several links at once, and the largest then has one to itself: 3.3 s in one seed of 30. |
| Starting sessions one segment further behind | Reasoned only. It costs every viewer 2 s, and fixes one more full round before an edge's own link can be relieved. |
| A release after a fixed 1.5 s | Reasoned only. As safe, but every segment would miss the guard. |

## Twelve shields and four cells

This took 14 s, and I had put that down to four copies of the top rendition on three links. It is still open, as the README's `many-narrow-shields`. Four causes showed, and the first two are fixed.

1. A second relay whose own two shields were idle denied that the links were full, so its site was lowered a round late. In virtual time 9 of 30 seeds took over 4 s, and none once it took the first relay's word.
2. Prefetches and second copies of the renditions above the ceiling went on, as above.
3. The scenario does not halve the shields. `share` caps each at half of what *it* sent in the last 4 s, and among twelve, several have had no large segment in that time. At full size one such link passed
   11 KB in 7 s, less than its polls need. Those shields are as good as lost, and they are the next rounds' keepers.
4. With equal links of 450 kbit/s, about half of their mean use, 4 of 6 real runs still stalled (18 to 751 stalls, 6.6 to 14.6 s), and 2 of 2 with 198580a. The sites are lowered in time. On the
   narrowest links of the third case the kernel showed a full queue of 256 KiB, a dozen connections with 10 to 48 KB each, and timeouts backed off to 6 s. I take this case to be the same, but did not look: every cell and
   every copying shield has a window of its own, and nothing bounds their sum at one shield. Virtual time has no TCP, and passes.

With the later changes to the relays, and 12 s of the equal links, 1 of 4 real runs stalled (13 stalls, 12 s). The kernel confirmed the guess: 1.5 s after the cut six of twelve links had queues of 40 to 155 KB,
one of them of a dozen connections with 4 to 37 KB each and most timeouts backed off. Those are the *first* pieces of four cells and the copying shields, asked for before any has met a queue.

| Attempt | Outcome |
|---|---|
| First pieces of 4 KB from a near shield, each further one half of what it has delivered | 1 of 6 real runs stalled (42 stalls, 6.8 s), and the slowest segment of the others took 1.9 to 2.8 s, where it was 2.0 to 3.6 s. Too few runs to tell from no change, and it triples the requests for a small segment. Not kept |

Left to try: a shield that bounds its own unacknowledged bytes, as an edge's pacer does. It must engage within milliseconds, as the first pieces are the jam, and must not let one cell's full uplink hold up the others.
And a third shield that asks an origin for a small segment when both keepers are jammed.

## What is left

The higher renditions of the caught round still need 2 s divided by the link's share, which no rule of listing changes. Under one half they miss the 4 s, for the sessions that cannot be lowered. That is the README's `narrow-uplink`.

The first relay of a site to vouch speaks for all its cells, and a link that shrinks between the word and the last byte is caught for up to 0.4 s of its old rate.

**Tests.** `scenarios.test.mjs` plays `site-uplink` and `shield-links` at one half, where they had 71% and 80%, and the uplink at 30%. `NarrowLinks.*` plays the whole tree in virtual time. `Releases.*`,
`NeverGoesBackwardsThoughCeilingsReachBack*`, `Releasing.*`, `Vouching.*`, `LoweredSite.*` and `ACeilingStopsAPrefetch*` hold the parts.
