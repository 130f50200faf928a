# An edge's loops closed their ports apart

**Found by** an independent tester (a model) of the players.

**How it showed.** An edge with several loops was cut off. A player's held request was dropped, its one retry was accepted by another loop and reset, and ffmpeg ended beside a sound edge: up to 9 of 24.

**Cause.** Each loop closed its own listener and its connections in one step.

**Fix.** All loops stop listening first. The last to do so tells all to wind their connections down.

**Test.** "no loop of a stopping edge accepts…" in `tests/end_to_end/stopping-edge.test.mjs`.
