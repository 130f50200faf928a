# DASH players did not report an event's end

**Found** by the project's own player tests. dash.js and Shaka Player stood on the last frame.

**Cause.** They end only on a static MPD.

**Fix.** The last dynamic MPD leads to a static one by its `Location`. [The options](../dash.md#the-end).

**Test.** `Dash.AtTheEndAPlayerLearnsTheDurationBeforeTheMpdIsStaticAndANewcomerGetsThatAtOnce`, and real players in `dash.test.mjs`.
