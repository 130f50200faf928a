# On a halved link, old transfers starved beside new ones

**Found by:** a developer (a model), in runs of the project's own tests and tools.

**How it showed.** The small `halve-site-link` stalled one of its 35 viewers in about 5% of real runs. With a share of 0.52 in place of 0.59, 2 of 8 did.

**Causes,** from a log of every delivery in those runs. The link could carry all that was listed within 3.5 s, so the fault was the order.

1. The pacer cut its rate to 40%, but went on starting segments. TCP shares a link by no deadline: 0.75 MB took 5.1 s while later segments passed it.
2. The edge's own queue dropped the packets. Linux counts no retransmission for that, and with nothing in flight it tries again only twice a second.
3. The leading origin acted at once only on a strained edge. Two that were short together waited for its timer, up to 500 ms. The simulator has no such timer.

**Fix.**

- Each segment under way *claims* the rate at which its connection usually takes it, with 80 ms to spare. On a link that is behind, the pace falls to nothing as the claims go from one capacity to two.
  So a small edge sends one or two segments at a time, in order of need, and the next goes as soon as the link is idle.
- Claims that leave the link idle are those of dead clients or longer paths, and hold nobody up.
- A pile of 0.4 s halves the pace already during the second look.
- A delivery that stands still is pushed again in each tick, by taking out a cork that is not there (`tcp_push_pending_frames`).
- The leader acts on every report of an edge that is short or delayed.
- Audio is sampled apart from video. A small, quick sample had stood for large ones, and made a link seem 40% wider.
- A ceiling is not raised while segments wait for a link that was full in the last 20 s. Without that last condition, an old limit kept 7 of 1,000 sites lowered for five minutes.

| Real runs at a share of 0.52, about two a core | Runs with a stall | Longest wait: median, worst |
|---|---|---|
| Without the claims and the retry | 2 of 8 | 2.8, 5.1 s |
| Claims alone | 1 of 16 | 2.3, 4.0 s |
| The retry alone | 1 of 16 | 2.2, 4.2 s |
| Both, in two drafts | 0 of 30 | 2.0, 3.3 s |

The second row and those below it also have the leader's change. In the worst run the link was never idle, and kept 47% of the demand.

With the final code the scenario itself stalled in 0 of 18 runs on a busy machine. That is too few to rule out a rate of 5% by itself.

**Tests.** `Link.*`, `Sampler.*`, `RateLimiter.*` and `Governor.RaisesNoFurtherWhileAnEdgeIsShort`: each new one failed with its rule taken out, but for that of the retry, which was not tried.
Also `OwnQueue.*` and `Origins.EdgesThatAreShortTogetherGetACeilingAtOnce`.

**Cost.** A site whose link stays narrow is raised later. A waiting pacer wakes every 2.5 ms, not 5. A delivery that stands still costs one more system call in each tick.
