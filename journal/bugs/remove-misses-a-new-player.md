# `remove` took an edge from a player that had just joined

**Found by:** an independent tester (a model), who ran `make test` from a clean clone. `safe-commands.test.mjs` failed once.

**How it showed.** On one machine, `tidewave remove edge-0` stopped an edge that a player was calling, and exited with 0. It should have refused.

**Cause.** The edge judged whether players depend on it by the requests that its loops had reported, which they do every 50 ms.
The command can drain the edge and ask within that time. A player that had its master, but had yet to ask for a media playlist, did not count at all.
`drain` closed the port by the same figure.

**Fix.** Whoever holds or has booked a place counts too. A booking is made under a lock before the master is sent, so it never lags.

**Test.** `Drain.APlayerCountsFromTheMomentOfItsMaster`, which failed without the fix.

**Cost.** A master that is never played delays a removal by up to 3 s.

**A wrong guess.** Viewers of a replay, who reload no playlist, seemed to be missed too. A test of that passed without the fix: their segments count.
