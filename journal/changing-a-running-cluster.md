# Changing a running cluster

## The problem

Nodes come, go and are upgraded at the peak, under systemd, `tidewave up` or someone's own supervisor. Edges stand
in other people's racks, and must not learn how to command the rest.

## Membership is a file

| Option (all reasoned only) | For | Against |
|---|---|---|
| Membership in the origins' log | No copying | A cache needs the shield list to reach the log, and a mistake is replicated at once. |
| The operator's command pushes the file to nodes | No copying | Nodes would write their own configuration, and fight with whatever else manages it. |
| **One file with no secret, copied by the operator, then `reload`** | A node starts alone from its folder. | Copies can differ. |

Shields already tolerate lists that disagree, so differing copies cost little. Each node reports a checksum of the
text that it runs on, and `status` and `reload` name those that differ. `add` and `remove` edit just the lines of
their `[[node]]` table, because writing the file anew would drop the operator's comments.

The file of 2,043 nodes is 385 kB. Checking it takes 50 ms, and a process that does so peaks at 22 MB, shared
libraries included. A node drops it after reading, and returns the pages: an edge of that fleet then had 5.7 MB of
memory of its own. So no compact syntax for ranges of nodes was needed.

A channel's ingest key first stood in this file as it is, which would have let any edge publish. The file now
holds only checksums.

## A restart is an exec

The first plan was "exit, and let the supervisor start it again". Each supervisor would then have to tell a restart
from a removal, and a node run by hand would just be gone. A node now closes its ports and executes its program's
path in the same process. No supervisor notices, and a newly installed program is picked up. It first checks its
configuration and keys, and refuses the order if it could not start again. It cannot check that the new program
works; the command stops at the first node that does not come back.

## What the changes cost

One run of each scenario at its full size: 50,000 viewers, 70 edges and 20 shields, on a busy 32-core machine.
No promise broke, and no viewer stalled.

| Scenario | Segment wait, p99.9 | Publish to fetched, p99 | Most origin fetches of a segment |
|---|---|---|---|
| `change-fleet` | 22 ms | 451 ms | 2 |
| `change-origins` | 135 ms | 475 ms | 1 |
| `change-upgrade` | 176 ms | 573 ms | 3 |

The replaced origin had its copies after 0.8 s, with half a minute of stream to fetch. An earlier run of
`change-fleet` kept the promises, but `remove` failed: it took the edge out of the file before draining it, and the
supervisor stopped the edge at once. It now checks the edit, drains, and only then writes.

## One credential, a token for each node

An operator holds one secret, and every order shows a node some token. Edges stand in other people's racks, so what
matters is what a node can do with the token that it was shown.

| Option | A node that has had one order can |
|---|---|
| One token (reasoned only) | Take a channel down at the origins |
| The secret's hash with the role's name (built first) | Stop every node of its role |
| A hash for each node (reasoned only) | Do nothing more, but the file needs a checksum for each node, and a node can no longer be added by hand |
| The Ed25519 signature of the node's name (chosen) | Do nothing more. The file holds one public key |

Tokens by role seemed enough, since an edge already holds the other edges' session keys. That was wrong: those keys let
it give streams away, but `stop` at every control port ends the match for everyone, and each `reload` handed that
token to every edge.

## A blocked log

Lines go to a bounded queue that drops the oldest, and a thread writes them. Two things would still have hung the
exit, by reading of spdlog's and glibc's behaviour: the queue's destructor joins the writer, and a write blocked
inside stdio holds a lock that `exit` needs. So the queue is never destroyed, and the writer uses `write` itself.
A test blocks the pipe, sends requests until lines are dropped, and requires a clean exit.
