# `restart` waited in vain while one origin was left on 0.4.0

**Found by** a tester (a model), as a lead.

**How it showed.** Every node but one origin had been upgraded from 0.4.0. `tidewave restart` was still waiting after 90 s.

**Cause.** It refused only if two origins shared no level with it. With one, it began at a shield. That could not get ready, as starting origins need each other.

**Fix.** It refuses at once, and names the origin to restart first. With the real 0.4.0, that restart took 15 s, and all seven nodes were then ready.

**Test.** `Waiting.AnOriginThatSharesNoLevelMustBeRestartedBeforeAnyOtherNode`.

**Cost.** None.
