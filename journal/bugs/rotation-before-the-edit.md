# `rotate everything` said "nothing was changed" after it had replaced every secret

**Found by:** a tester of the operator's tools.

**How it showed.** With the nodes of `cluster.toml` written as an inline array, which is valid, the command failed with that message. The old secrets were gone, `check` failed, and the cluster did not start. 2 of 2, also with 5c03064.

**Cause.** The secrets were written before the edit of the file was tried, and the edit goes by lines, so it needs `[[node]]` tables.

**Fix.** The secrets are made in memory, and the very edit that they need is tried before anything is written or deleted. `rotate ingest` had the same order, and now tries its edit first too.
Commands still cannot edit such a file, and say so truthfully.

**Test.** `NewSecrets.AreNotWrittenIfTheFileCannotTakeThem`. In the tester's case `check` now passes afterwards, and the token is unchanged. The step in `rotate ingest` has no test of its own.

**Cost.** The file is parsed twice more.
