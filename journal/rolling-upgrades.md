# Rolling upgrades

## The problem

[Levels](levels.md) let two releases run together in principle, but nothing raised the level, and no two programs had been tried together. A restart also closed a node's ports.
Stock players that know only one address stop at a refused connection.

## Which level a call is signed for

| Option | Why not, or why |
|---|---|
| The cluster's level | A node that starts has no timeline, and so does not know it. It would have to guess, and try again |
| The program's newest | The program of level 1 takes only its own, so it would have refused every new node |
| The older of the program's two | Chosen. It needs no state. A receiver takes any level that shows a level in common |

So signatures do not shut an old program out after the finish. The log does: it applies no entry, snapshot or journal of a higher level.

## Raising the level

The raise is an ordinary request to the leader. The whole entry is decided at the new level, as it is applied at that. An open event keeps its own.

It cannot be undone, so `upgrade` raises the level only with `--finish`, and only when every node answers with the new program. In a large fleet some host is always down, so `--without` names those that need not answer.
They must get the new program before they return. An origin cannot be left out, as one that returned on the old program could not vote.

A cluster from 0.4.0 goes straight to level 2. All its nodes have stopped, and no release speaks only level 1, so there is nothing to go back to.

A cluster with no entry takes the level of whoever makes the first. During a roll that could have been a new origin among old edges, so `restart` first commits the lower level.

## Keeping ports open

| Option | Why not, or why |
|---|---|
| Socket activation, or systemd's store of descriptors | The port would also stay open when a node has crashed, is drained or is cut off. Players need the refusal then, as it sends them to another edge at once. `tidewave up` would need a second way |
| Start the new process beside the old | Two caches in memory, two processes with one name in the fleet, and two origins on one folder |
| Pass the sockets through `exec` | Chosen. A restart already replaces the program within one process, and passes XDP's descriptors so. It works alike under any supervisor |

The options that lost were reasoned away, not built. Only the ports of viewers and packagers are kept. A node that calls another has a second choice, which a refusal makes it take soonest.
**Cost:** a viewer who could have gone to another edge at once now waits while the old process finishes its replies, which takes up to a second.

## What the test showed

`tests/end_to_end/rolling-upgrade.test.mjs` links today's code with level 1 as the old program. Eight nodes go forward, back, forward and to the finish. An origin, a shield and an edge are killed on the way.
48 scripted viewers and ten newcomers a second make about 16,500 requests, and hls.js plays. It was also run once from 35fdfe4d, a real build of level 1, which keeps no ports.

| Old program | Refused connections | Other errors, or playlists that went back | Slowest request | Slowest segment | hls.js's longest freeze |
|---|---|---|---|---|---|
| Today's code at level 1 | 0 | 0 | 1.1 s | 1.6 s | 0.2 s |
| 35fdfe4d | 159 | 0 | 1.0 s | 2.0 s | 0.2 s |

Pictures are 0.1 s apart, and the machine was busy. Both pairs of programs reached the same bytes from one journal.
Seven more runs of the first row, one of them on two cores, had slowest segments of 1.5 to 1.7 s. A second run from 35fdfe4d had 171 refusals and one reset, and otherwise the same result.

From the order until the new program ran, a router took 37 to 50 ms, an origin 50 to 64 ms, and the edge with hls.js 0.9 to 1.1 s. All but about 50 ms of the edge's time was the old process waiting for its connections to end.

## What went wrong

- **The old program opened a folder of level 2.** An origin stores a vote at once, but notes the commit up to a second later. Stopped within that second, its journal had the raise only as a proposal. A proposal now counts too.
- **An old origin on an empty folder was reported as a fork,** by itself and by both others, with the advice for lost uploads. It took the entry that it could not apply for another history. It now says that it lacks the level.
- **One request in about 30,000 got no answer.** A closing port dropped connections that it had accepted but not yet read. Clients repeat a request only on a connection that they have used before. A new one now gets half a second for its first request, which covers TLS handshakes too. Routers, which used to stop at once, now finish their replies as edges do.
- **Wrong guess:** that running origins could be compared by their snapshots. Each caches one from its own position, and only one pair matched in 90 s. The test now has both programs replay copies of one journal.

## What is left

At first settings had no level, and `apply` only asked the running nodes. [That let an old node keep old rules](bugs/new-rules-at-the-old-level.md). That entry also says what is still not tied to a level.
