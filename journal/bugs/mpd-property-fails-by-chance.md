# The MPD's property test failed by chance

**Found** by running it on more cases: 4 of about 6,000 failed, which is one run in fifteen.

**Cause.** The test was wrong. It compares a timeline that forgets with one that does not, and allowed expiry only where the retention is zero.
When paused audio and a late release held an MPD for a minute, its oldest segment passed the other retention, of 50 s, and rightly expired.

**Fix.** For any retention, a segment may be missing only if it is older than that.

**Wrong guess.** All four cases had sealing on, so sealing was first made to wait for the MPD. The same four failed, as nothing had been sealed in them. That change was dropped.
