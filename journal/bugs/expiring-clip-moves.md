# A clip's MPD went backwards as its first segments expired

**Found by:** an independent tester (a model) that checked viewers' records against the promises.

**How it showed.** A session loaded its static MPD again after the clip's first segment had expired. `publishTime` fell from 12 s to 10 s, and every segment was 2 s earlier.
A player that loads it again, as at a failover, resumes at the wrong picture, and the client library refuses it.

**Cause.** A replay's times count from the first segment that is still there.

**Fix.** From level 3 on they count from the segment in which the range began. That one is gone, so its distance is taken from the range's start, rounded up to whole segments like the first that is left.
The period keeps its id, start and offset, and only its timeline begins later.

| Other option (reasoned, not built) | Why not |
|---|---|
| Answer 404 once the beginning has expired | It stops a player that is far beyond that point |
| Only keep `publishTime` from falling | The library would then take an MPD whose segments have moved |
| Count from the range's very start | Every clip would lose part of its first segment in DASH, and keep it in HLS |

**Test.** `ExpiringClip.KeepsTheTimesOfItsMpd`.

**Cost.** None for a clip that is whole.

## What is left

The count is exact only if the expired segments were all as long as that one, with no outage between them. Otherwise the rest moves by the difference.
An exact count needs each slot's time on the replay's axis to be stored, or the clip's length to be in its URL. Neither has been tried. `ExpiringClip.KeepsItsLengthThoughAnOutageHasExpired` is expected to fail.

An independent tester (a model) moved clips by 2 to 10 s with even segments and no outage, on a feed without dates that began with a backlog of 20 s.
The backlog's first segment is timed by its arrival, so the rest are ahead of the clock. `AirTimer::correction` then takes half its length off each later segment's time until they agree. So 2 s of the range can hold two segments, and the count finds one.
Nothing that is left after expiry shows where that was so, and the cure is the same as above. `ExpiringClip.KeepsItsLengthThoughTheTimeAfterABacklogHasExpired` is expected to fail.
