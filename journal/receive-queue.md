# Charging the edge for its receive queue

**The problem.** The benchmark's path sent the viewers' packets into a veth from a packet socket, and steered them to the edge's core with RPS. So another
core built each packet's buffer and ran the driver's poll. XDP runs in that poll. An edge that dropped acknowledgements there would have paid nothing
for them, and its lead over nginx would have been an artefact.

| Option | Verdict |
|---|---|
| The packet socket, with the veth's poll on the edge's core | Not built. The buffers come ready made, which flatters a server without XDP, and a veth copies each for XDP, which harms one with it |
| A CPU map | Not built. The edge's own XDP program would not run behind it |
| A tap whose XDP program redirects raw frames into the veth's ring | Chosen. The edge's core builds every buffer, as with a card |

A veth has no interrupt whose core could be set. But its poll timer stays on the core that first started it, and with the highest `napi_defer_hard_irqs` it never
stops. So the path sends one frame from the edge's core. The ring has only 256 slots, where a card has thousands, so the path keeps what does not fit, and reads
the device's counter to know when there is room.

**Viewers carried.** Admission has no switch, and older releases could not be given one. So `--measure carried` gets all sessions while the edge is idle, and
brings them back later, as after a failover. Nobody can then be refused, and an edge that lowers them fails the bitrate guard.

**Checked so far:** 150 viewers on one path core, with 161 acknowledgements a tick and none late. The manual's figures are still from the earlier path.

## The first climbs

`--measure capacity` on an idle 32-core EPYC, with steps of 5% and 4 s, alternately, before any work on speed.

| | Most viewers, three runs | The core when it ended | A playlist's p99 |
|---|---|---|---|
| 0.2.0 | 959, 1,110, 1,064 | 60 to 70%, refusing | 117 to 143 ms |
| 726a3c79 | 1,029, 1,048, 1,093 | 60 to 63%, refusing | 65 to 76 ms |
| nginx 1.31 with BBR | 1,107 in its one whole climb | 98%, behind | 34 ms |

My time limit cut nginx's five other climbs short. Three of them had passed 1,239, 1,329 and 1,364, so the one whole ratio, 0.93, flatters us: it is nearer 0.75.
nginx's core swings by 20 points between steps at the same load, so one bad step can end its climb early.
