# `up` started a node again that `remove` or `replace-origin` had stopped

**Found by:** a tester of the operator's tools.

**How it showed.** On many machines under `up`, a node's table was edited and reloaded, as the runbook's drain of a shield does. Three seconds after `remove` the node ran again: an edge came back undrained,
and a replaced origin ran on its old folder. 4 of 4 nodes, and 0 of 3 with no edit. 5c03064 does the same.

**Cause.** `up` leaves a stopped node down until its table changes, but compared the table with that at the node's start. Any edit since then made a clean stop look like a new node under that name.

**Fix.** It compares with the table as it was when the process last ran. One edit is not followed: a new `data_dir` of an origin that has no node key.
That can be all that shows a successor on the same ports, which must start once the old process has stopped.

**Test.** `safe-commands.test.mjs`: "up leaves a node stopped whose table was edited while it ran". In the tester's case the edge, the shield and the origin now stay stopped.

**Cost.** An edit followed by SIGTERM no longer starts the node again: use `tidewave restart`. A running `up` has the fix only once it has been stopped and started.
