# `restore` ran beside nodes whose control ports a firewall rejected

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The control ports were open only to the operator, as the manual advises, and the firewall rejected other callers. On an origin's machine `restore` exited with 0 beside two running shields and two edges. The origins then never got ready.

**Cause.** A refused connection was taken for a stopped node. Only a silent node's other ports were tried.

**Fix.** Those are tried after a refusal too, as the other commands do. For a joined edge only the admin and peer ports count, as its address may be any web server's by now. `rotate everything` uses the same check.

**Limit.** A node none of whose ports can be reached from that machine still looks stopped.

**Test.** "a restore notices nodes whose control ports refuse it" in `tests/end_to_end/restore.test.mjs`.

**Cost.** `restore` refuses while another program listens on a listed node's port.
