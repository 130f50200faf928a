# A retired key stayed in force on one edge, unnoticed

**Found by:** the review of release 5c03064.

**How it showed.** An edge that was paused during `rotate`, or missed its copy, still took the retired key. Every command
succeeded, and `status` saw nothing. So it was with a missed `require_entry`.

**Cause.** `reload` and `status` compared only `cluster.toml`, a difference there was a mere notice, and a silent node counted as
stopped.

**Fix.** Both compare the keys' checksum too. Nodes also report a checksum of the rules of access, and a difference in either is
critical. Only a refused connection or a revoked certificate excuses a node: any other silence fails the command, after it has
done the rest. On one machine `rotate` refuses to begin beside a silent node, but `--retire` goes on, as it takes rights away.
Nodes do not reread files by themselves, because they would take half-made edits.

**Test.** `keys.test.mjs`: "an edge that missed its copy" and "a hung edge holds up a rotation". `safe-commands.test.mjs`: "a hung
node fails a reload".

**Cost.** `reload` exits with 1 while any named machine is dark. `status --check` fails between a change of keys and its reload.
