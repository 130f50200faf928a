# `save` exited with 0 though an event of its range had expired

**Found by** a second reader (a model) of the manual, where it stood as a limit.

**How it showed.** An encoder ended at half time, and the first half expired. Saving the whole match wrote the second half, and reported success.

**Cause.** Only an event itself recorded [how far it had expired](bug-range-about-to-expire.md), and that went with it.

| Option | Verdict |
|---|---|
| Fail if the range begins before the retention | Needs no state, but a generous `--start` would fail where nothing is missing |
| Note it in the channel | The channel goes with its last event, so a long break would hide it |
| **Note each channel's last expired event in the timeline** | Built, and undone |

**Why it was undone.** It worked, but the notes outlived their channels, and CI's `NothingIsKeptOfEventsAndChannelsThatAreLongOver` rightly failed. They need an expiry of their own. Commit 31b1b45a has the rest.

**It is open,** as `save-misses-an-expired-event`. `replay.test.mjs` expects the failure.
