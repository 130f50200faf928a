# One demanding connection took half of a busy loop

**Found by** an independent tester (a model) of [the fix for costly requests](costly-requests-with-a-session.md), which caused it.

**How it showed.** 500 connections kept a loop busy. Beside one more that pipelined cheap requests, they got 48% of their replies, where they had got 92%.

**Cause.** The queue for demanding connections got half of the time however few were in it.

**Fix.** Such a connection waits its turn with the other viewers first, and only then in that queue. In one run on real processes the 500 kept 96%, and the earlier case stayed mended.

**Tests.** In `Strangers.WhoCostMuchGetNoMoreTurnsThanAViewer`, 29 of its requests went among 40 viewers' before. An earlier test had demanded this bug, by having such a viewer overtake 40 who asked first. In its replacement, that viewer asks first.

**Cost.** One move between two lists for each such turn. That was not timed.
