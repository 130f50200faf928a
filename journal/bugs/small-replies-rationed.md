# An idle edge rationed small replies

**Found by** CI: `SoundLinks.HoldAViewerWhoFailsOverForOneMarkBeyondTheClockMargin` measured up to 104 ms, where 85 are allowed.

**Cause.** [A fix for greedy downloads](waits-beside-downloads.md) let the rate for requests beyond a session's share grow only from the bytes that the link had delivered. That rate is one of work, in which a request counts
as many bytes. So small replies never raised it above about 160 a second. The test's session asks faster, and queued for 50 ms before the read barrier held it.

We first suspected the new signatures between relays. A trace of the marks showed them on time.

**Fix.** A reply counts as delivered with at least its request's weight. Adding that weight to every reply let downloads grow faster too: a player beside them waited 2.1 s, where 1.9 are recorded.

**Test.** That one.
