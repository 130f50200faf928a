# `restart` waited in vain while one origin was left on 0.4.0

**Found by** a tester (a model), as a lead.

**How it showed.** Every node but one origin had been upgraded from 0.4.0. `tidewave restart` was still waiting after 90 s.

**Cause.** It refused only if two origins shared no level with it. With one, it began at a shield. That could not get ready, as starting origins need each other.

**Fix.** It refuses at once, and names the origin to restart first. With the real 0.4.0, that restart took 15 s, and all seven nodes were then ready.

**Test.** `Waiting.AnOriginThatSharesNoLevelMustBeRestartedBeforeAnyOtherNode`.

**Cost.** None.

## That fix refused too much

**Found by** an independent tester (a model) of the fix.

**How it showed.** Two origins were publishing, and the third had been rebuilt from an image of 0.4.0. `restart edge-0` and `restart shield-0` were refused. Both had worked before the fix.

**Cause.** It assumed that the other two origins were waiting for the old one. But origins that have started go on without it.

**Fix.** It refuses only if fewer than two of the other origins are ready.

**Test.** `Waiting.AnOriginThatTheOtherTwoDoWithoutHoldsUpNoRestart`. In the first test the origins now say that they are waiting, as the real ones do.

**Also seen.** If the old origin's log is ahead of both others, an older guard refuses `restart origin-2` too, and says so. That origin must then be stopped and started by hand.
