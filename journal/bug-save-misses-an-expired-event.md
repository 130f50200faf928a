# `save` exited with 0 though an event of its range had expired

**Found by** a second reader (a model) of the manual, where it stood as a limit.

**How it showed.** An encoder ended at half time, and the first half expired. Saving the whole match wrote the second half, and reported success.

**Cause.** Only an event itself recorded [how far it had expired](bug-range-about-to-expire.md), and that went with it.

| Option | Verdict |
|---|---|
| Fail if the range begins before the retention | Needs no state, but a generous `--start` would fail where nothing is missing |
| Note it in the channel | The channel goes with its last event, so a long break would hide it |
| **Note each channel's last expired event in the timeline** | Chosen, and the only one built |

**Fix.** The master tells `save` if the range meets that event. It writes the rest, and exits with 1.

**Tests.** `Saving.LearnsOfAnEventThatHasExpiredWhole`, `ExpiredEvents.*`, and "`save` fails if an event of its range has expired whole" in `replay.test.mjs`.

**Cost.** A stored field of under 100 bytes a channel, for at most 1,024 channels. Each entry copies one more pointer, which was not timed.

**Not covered.** Events that expired under 0.3.0 or were taken down. Also a later event that a shorter `retention` expired first, if the range ends before what it had left.
