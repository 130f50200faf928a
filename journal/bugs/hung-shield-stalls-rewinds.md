# One hung shield stalled rewinding viewers

**Found by:** the review of release 5c03064.

**How it showed.** One shield had restarted, and the other hung. Of 100 viewers of old segments, 16 to 80 fell over 6 s behind.

**Cause.** A shield has eight places for rewinds. Each fetch held one while it waited 300 ms afresh for the hung keeper, which allows 26 a second.

**Fix.** A parent that was overtaken before it had said anything is mute until it is heard again, and a rewind waits 5 ms for it.

**Test.** `Rewinds.OneHungShieldDoesNotLimitTheirRate`: 500 old segments at four edges did not come in 10 s, and now take under 2 s.

**Cost.** A keeper that is far away, and was once overtaken, can stay mute for rewinds, which then cost the other keeper an origin fetch. That is within the bound.

**Not done.** Queued rewinds whose viewers have left are still fetched. The queue is bounded, and at a shield an asker is absent for a moment every 500 ms, so dropping them could starve it.
