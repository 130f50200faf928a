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
