# `restart` after an edit of an origin's port stopped the stream for good

**Found by:** a tester of the operator's tools.

**How it showed.** origin-1 got a new `peer_port`, and `restart` followed as the runbook says. It restarted the shields and origin-0, which then called a port that was not open yet. origin-0 could not join,
no shield was ready, and viewers got nothing for over 200 s. With origin-0's port the stream went on, but the command failed after 90 s, as nobody had been told to call the new one.

**Cause.** `restart` judged by whom the running nodes reached, and not by the addresses that a restarted one would read.

**Fix.** A node reports the port that it opened for its role. An origin or shield for which the file has another goes first, and its callers are reloaded as it stops.
`restart` changes nothing if that node is not among those named, or if there are two: every order then has a time in which both are out of reach.

At first a shield's callers were taken to be the edges alone, and a tester of the fix was left with an unready router. Routers and the other shields are now reloaded too.

**A reload did the same,** as the tester then found. Only the node whose own port had changed refused the file, so after `reload`, or an `add` or `drain` that said "nothing was changed", the others called closed ports.
Now the commands reload nobody while any node runs on another port than the file's.

**An edited `admin_port` made a running node count as stopped,** so `rotate session --retire` succeeded while it served the retired key. A node whose other ports take a connection now counts as silent,
and the commands fail. At first they tried to bind those ports, which works only on one machine.

**A SIGHUP goes to a node directly,** so no command could check it, and an edge lost its only shield. Refusing every reload that moves a peer would also refuse the one that `restart` gives.
So the caller itself now copes: a call that fails at the new port is made again at the former one, until the new one has answered (`node/former_ports.h`).
Trying the former port first was rejected, as another program that takes it over would answer for ever.

**Limits.** A node that starts on the new file knows only the new port. If the same edit changes another setting that needs a restart, callers refuse the reload. The command then ends with that error, and the stream goes on without the one node until the setting is put back and reloaded.
Nodes of earlier releases report no port.

**Test.** `safe-commands.test.mjs`: "restart begins with an origin whose port has changed", "restart tells its callers" and "no node is reloaded while a port waits".
`new-port.test.mjs` has the SIGHUP, and the control port on many machines.

**Cost.** New ports for several origins or shields take a restart each, or a stop of the whole cluster.
