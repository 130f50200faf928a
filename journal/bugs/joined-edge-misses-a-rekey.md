# A joined edge went on asking a shield that had been revoked

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `rekey` of a shield and `reload --partly`, a joined edge lacked the revocation for 41 to 57 s.

**Cause.** An edge stays with a shield that answers, and a revoked shield never hears of the newer file. Then the edge waited for its next turn, though its own timeline named that file.

**Fix.** The order to reload names the operator's revision. An edge that is offered another asks up to two more shields. It also asks again within a second whenever its timeline names another file or other keys than it has, which mends any missed reload.
At first that took 3 s, and seed 9 of the outside check caught an edge that had started during `rotate entry --retire` taking the old key over 2 s later.

**Tests.** `Joining.AnEdgePassesOverAShieldThatVouchesForAnotherFileThanItIsToldToGet`, and the missed reload in "an edit that is undone in a stopped fleet" in `tests/end_to_end/joining-edges.test.mjs`.

**Cost.** After a reload of only the shields, joined edges all fetch the file within seconds, as after a full reload, and not over a minute. That was not measured with many edges.
