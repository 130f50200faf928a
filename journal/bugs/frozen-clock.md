# A thawed machine sent playlists backwards

Since 0.5.0 [every answer waits for its proof](../proof-for-every-answer.md), and `delta` has gone. What follows is how it came to that.

**Found by:** the review of release 5c03064.

**How it showed.** An edge was frozen for 4 s together with its monotonic clock. Its first reply afterwards was two numbers behind what the session had read
elsewhere, 5 times of 5.

**Cause.** The barrier trusts a refresh for δ, by that clock. A thawed shield or relay likewise tells its children that its timeline is fresh.

**Fix, in part.**

- `FreezeWatch` compares the calendar with the monotonic clock. Once the calendar has run ahead, no earlier refresh counts: not as a floor at an edge, and not for
  the age that a shield or relay gives out. A calendar that is merely set forward costs one refresh.
- An edge polls two parents. A refresh that lacks an entry which had come before it claims to have begun is disproved, and is no floor. That covers a thawed
  parent whose calendar was frozen too, as long as the other parent was heard.

Making the monotonic clock itself jump with the calendar was the first idea. It is wrong: versions would settle early whenever somebody sets the time.

**What is left, and why it must be.** Take an edge whose every clock stood still. It has a refresh that is 10 ms old by all it can read, and a request. In
one history 10 ms have passed, and in the other 4 s. Its state is the same in both, so a rule that answers at once in the first is wrong in the second. Only
a round trip for every request tells them apart, which is `delta = "0s"`. As the default that would hold every playlist for a refresh, and all of them
whenever a parent is slow, so it would trade this fault for stalls. A hypervisor's clock (`/dev/ptp*`) would do where there is one: `FreezeWatch` would read it in place of the calendar.
The test machines have neither that nor `/dev/vmclock`, so it could not be tried, and is not built. A generation counter is not enough, as it changes when a snapshot is restored but not after a plain pause.

**Tests.** `Failover.AnEdgeWhoseMonotonicClockWasFrozenDoesNotGoBackwards`, `FrozenClock.*` and `ReadBarrier.ARefreshThatLacksWhatHadComeBeforeItBeganIsNoFloor`
all failed before. `Failover.AnEdgeWithEveryClockFrozenDoesNotGoBackwards` is expected to fail.

**Cost.** Two more readings of a clock for each request.

## `delta = "0s"` was no cure

**Found by** a design review: with that setting a playlist still went back in 5 of 6 freezes. Low-latency sessions, which always have it, shared the hole.

**Cause.** A parent streams for 400 ms after a probe, and each frame is dated as the probe's departure plus its time at the parent. Frames that waited through the freeze so passed for later than a request that was read at the thaw.

**Fix.** A mark has a second date, `proven`, which uses only the order of events. Each frame gives the parent's own clock, and when by that clock the parent's newest proven probe left.
The child knows when each of its probes reached the parent by the same clock, and takes the departure of the newest that was there first. With a delta of zero, and before a 404, a request waits until `proven` has passed its arrival.

Having the parent keep each child's unconfirmed probes was the first design. It fails for probes that are calls of their own, of which the parent remembers nothing.
Replacing the timed date by the proven one would be less code, but makes every mark up to 100 ms older, out of the 300 ms that ordinary playlists have before they are held.

The first version held blocking reloads too, and `Parts.ReachClientsWhileTheirSegmentIsUploaded` showed a part after 125 ms where 50 are allowed. Such a reload asks for more than its player has, so it keeps the timed rule.

**Test.** `LowLatency.AnEdgeWithEveryClockFrozenDoesNotGoBackwards`.

**Cost.** Two more numbers in each frame, so nodes cannot run beside those of 0.3.0.

## Zero becomes the default

The rule by order was the cure, and defaults must be right. The fear above was that it would trade this fault for stalls, so we measured that.

| With a `delta` of | 300 ms | Zero | Zero, with early probes |
|---|---|---|---|
| Longest hold on sound links, simulated | 85 ms allowed | 98 to 111 ms | Within 85 ms |
| ffmpeg players frozen for good when their edge's machine went silent | 0 of 560 | 11 of 960 | 2 of 960 |

The second row is `request-to-a-silent-machine`, on real processes with floating addresses, 80 players a run. With the shield paused for a second first, 42 of 80 froze. The links had no delay, so nothing else was under way.
The likely reason that few held requests freeze is that the kernel puts off acknowledging one for 40 ms, and a client sends an unacknowledged one again, to the heir. In simulation, narrow links stalled nobody under either rule.

**Fix.** `delta` is zero by default. A request that waits has its edge probe at once, and that probe has the relay do so, each at most once in 25 ms. A stale edge does not, so an outage adds no probes.

**Tests.** `DefaultPolicy.LetsNoEdgeTrustItsClock`, `Failover.WithADeltaOfZeroNoFrozenClockMatters`, `SoundLinks.HoldAViewerWhoFailsOverNoLongerWithADeltaOfZero`, and `simulate --zero-delta`.

**Cost.** Every master, playlist and MPD waits for a trip to the origins and back. So where those are far, more requests are under way when a machine goes silent. A busy edge sends up to 80 probes a second to each parent, and not 20.
At first it was 60, with one early probe for each mark. CI then saw a wait of 91 ms, as the edge's pause and its relay's add up. Now the longest of 24 seeds is 77 ms.
A segment is listed 0.36 s sooner. A channel keeps its `delta` until all its events have expired, as edges under two rules would disagree.
