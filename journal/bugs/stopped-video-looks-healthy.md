# A channel whose video had stopped was reported as healthy

Found by: a tester of operations.

**How it showed.** A run's video stopped and its audio group went on. Every viewer stood still, but `status --check` exited 0, for the 105 s that were watched.

**Cause.** A channel was stalled only if no track had had a slot lately. Sound and subtitles counted, and so did gaps.

**Fix.** It is stalled if no variant of its master has had a segment lately. Before the first master any track counts.
A second tester found that ffmpeg offers its audio group as a variant too. So a variant counts only if no other shows more surely that it has pictures, by `RESOLUTION` or by not being in a group.

**Test.** `ChannelStatus.*`.

**Cost.** A packager that declares only gaps for three target durations now raises the alert too.
