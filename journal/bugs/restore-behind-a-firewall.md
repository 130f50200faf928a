# `restore` ran beside nodes whose control ports a firewall rejected

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The control ports were open only to the operator, as the manual advises, and the firewall rejected other callers. On an origin's machine `restore` exited with 0 beside two running shields and two edges. The origins then never got ready.

**Cause.** A refused connection was taken for a stopped node. Only a silent node's other ports were tried.

**Fix.** Those are tried after a refusal too, as the other commands do. For a joined edge only the admin and peer ports count, as its address may be any web server's by now. `rotate everything` uses the same check.

**Limit.** A node none of whose ports can be reached from that machine still looks stopped.

**Test.** "a restore notices nodes whose control ports refuse it" in `tests/end_to_end/restore.test.mjs`.

**Cost.** `restore` refuses while another program listens on a listed node's port.

## Still open

**Found by** an independent tester (a model) of that fix.

**How to see it.** Let an edge join, and firewall all its ports but the viewers' from the origins' machines, as the table in `docs/deployment.md` allows. Stop every listed node, and run `restore`.
It exits with 0, whether the firewall drops, rejects or says "administratively prohibited". With no firewall it names the edge. The program before the fix also overlooked the edge behind a firewall that drops.
Twelve seconds after the cluster had started, that edge had closed its port, and `status` advised restarting it.

**Cause.** The admin port is for loopback and the peer port for the site's edges, so neither is open to an origin's machine. The viewers' port is, but any web server may have it by now. A fix needs an answer there that only an edge gives.

**Test.** "a joined edge of which only the viewers' port answers keeps a restore from running" in `tests/end_to_end/joining-edges.test.mjs` is expected to fail.
