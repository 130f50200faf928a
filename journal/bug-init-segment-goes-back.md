# An unnamed run went back to a dead process's init segment

**Found by:** the last check of the promises, in recorder seed 901006. **Open,** as `unnamed-init-goes-back`.

**How it showed.** A process uploaded its init segment to one origin and died. The next uploaded its own to another, and sent each request to any origin. Its first four segments were listed with its own, and the fifth and sixth with the dead one.
A replay of those uploads, with no fault, shows it in 8 of 8 cases, also on d0976cb, and in 0 of 4 on 5c03064.

**Cause,** in part. The dead upload came within the 2 s in which the run must have been making its first segment, so it counts as proved to be the run's own. At the fifth segment the order of uploads then chooses it again. We did not trace that choice.

| Tried | Result |
|---|---|
| A run never goes back to an init segment that came before its first playlist, and before every upload of the one that it uses | Right in 6 of 6 replays, with the same totals on 31,500 rough broadcasts. But copies that lose requests got wrong init segments in `Rotations` and `RareRotations` |
| The same, only while no copy has shown | Three cases of `RareRotations` still fail. In each, one copy is ahead and has replaced the content before the other is heard of, so the earlier upload is the later content |

Both were dropped, as they trade one wrong listing for another. **Left to try:** forbid going back only once the run has had several segments, which no copy can be ahead by.

**Test.** `RoamingPackager.DoesNotGoBackToAnInitSegmentThatItHasPassedOver`, which replays the requests, and is expected to fail.
