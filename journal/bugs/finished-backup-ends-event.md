# A backup that exits with 0 ends the event while the main is cut off

**Found by:** an independent tester (a model) that reviewed [the rules for end markers](../vouched-ends.md), whose costs name this case.

**How it showed.** A channel has `sources = ["main", "backup"]`, both under push. Cut the main's uplink for 42 s, and let the backup's ffmpeg exit with 0 about 8 s into that, as it does when a plain input drops.
The event ended at the backup's last segment, in both of two runs. The main's backlog, and what it sent afterwards, got 409.
The event went on whole if the cut lasted 22 s, or if both were cut off and returned together.

**Cause.** A marker after exit code 0 counts once the other source has been silent for 30 s. The origins cannot tell a source that is cut off from a dead one.

**Fix.** The silent source is awaited for ten minutes, like every other that may return. The 30 s were our own choice, made for a prompt end, and 0.5.0 waited for a day.
Waiting longer only for a source that comes first in `sources` would have left the same loss with the two exchanged.

**Test.** `AllSourcesEnd.NotByAFinishedEncoderWhileTheOtherIsCutOff`. Two tests that pinned the 30 s now pin ten minutes, from both sides.

**Cost.** If a source dies in an event's last ten minutes, the end is up to that late. `status` names the source, and `tidewave end` ends the event at once.
