# A backup that exits with 0 ends the event while the main is cut off

**Found by:** an independent tester (a model) that reviewed [the rules for end markers](../vouched-ends.md), whose costs name this case.

**How it showed.** A channel has `sources = ["main", "backup"]`, both under push. Cut the main's uplink for 42 s, and let the backup's ffmpeg exit with 0 about 8 s into that, as it does when a plain input drops.
The event ended at the backup's last segment, in both of two runs. The main's backlog, and what it sent afterwards, got 409.
The event went on whole if the cut lasted 22 s, or if both were cut off and returned together.

**Cause.** A marker after exit code 0 counts once the other source has been silent for 30 s. The origins cannot tell a source that is cut off from a dead one.

**Not fixed.** A longer wait would delay each true end beside a dead source by as much. `operator_ends` prevents it, and so does the recipes' `exit 1`. It has no test yet.
