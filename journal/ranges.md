# Resolving a range once

Testers found a dozen wrong answers with one cause. A range was worked out four times, for each track alone, from the newest master and from wall clocks.
Now `timeline/clip` resolves it for masters, playlists, MPDs and `save`. Only the chosen options were built. The others are reasoned.

## Which media

| Option | Verdict |
|---|---|
| Each track by its own times, with a tolerance | Without dates a lagging track's times are seconds off, and those of a backlog overlap |
| Put each track's numbers in its playlist's name | The end is not known while a range is on air |
| **Times choose two cuts in the variants, and all tracks follow by `Placement`** | Chosen. Gaps have a placement too. The variant that was published first makes each cut, so later slots change neither |

## Which time

| Option | Verdict |
|---|---|
| A time line that never goes back | An event that began with a wrong clock would keep it for good, and channels run for months |
| The stream clock alone | It stands while there is no leader, and users ask by dates |
| **Believe a clock unless it jumps, and then let another decide** | Chosen (`timeline/air_time`). Dates are judged by the stream clock and the leader's wall clock |

Times are now [decided at ingest](air-time.md), which also replaces the time of publication.

Without dates there are only two clocks, so the one that has held longer wins. That left two cases that look like a right clock: a leader that is wrong for over an hour, or for longer than the event had run,
and one that jumps forward just at a discontinuity. So [its peers now outvote it](bugs/wrong-clock-cuts-ranges.md#a-leader-whose-clock-stayed-wrong).

## Which renditions

The event keeps a replaced master only if the renditions differ, as some packagers send new bandwidths with every segment. A master comes after its run's first segments, so it holds from a discontinuity up to 30 s before it.
Finding the renditions from the slots would have needed no new state, but every newcomer to a start-over would have read all of its pages.

## The check

`UnevenBroadcasts` holds a range to the cuts that the code chose, so it cannot see a wrong cut. `PacedBroadcasts` knows when each segment was on air. Under lags, outages, takeovers, wrong encoder clocks, long segments
and changing ladders, it reads the playlists that `save` takes, and the MPD. They must hold that time's segments to within a second, every segment in the playlists must be found, and nothing finished may change.

Its first judge failed 17 of 100 seeds, as without dates the end of a backlog goes by its publication, up to 5 s late. That is what the manual says, so the judge allows it there, and where a variant that lags is the first to publish.
It then found [one bug](bugs/lag-shifts-a-wrong-clock.md).

Longer sweeps of both found [five more](bugs/range-lacks-a-segment.md). With those fixed, 10,000 fresh seeds of the second test and 3,000 of the first passed. One line of the fourth fix was corrected after that sweep.

## Cost

A slot is 8 bytes larger in memory. It stores its time only where that differs from its date or its publication. An event that was live during the upgrade knows no master from before it.
