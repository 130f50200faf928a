# What the direct transport does when its host is in the way

An independent tester (a model) compared the [direct transport](direct-transport.md) and [XDP](xdp.md) with Linux's sources and the RFCs, and showed seven faults on virtual devices.
All had one cause: we had tested the transport's own packets, and not what else on a host sees, or fails to see, a connection. No physical card has been tried, before or since.

| Fault | Choice | Not chosen |
|---|---|---|
| The edge exited if a driver refused XDP or a capability was lacking | It uses the kernel's TCP, gives its capabilities up, and `status` warns. The benchmark and the rehearsal fail instead, or they would report the kernel's figures as direct ones | Refusing `tidewave restart`: an edge that had fallen back could never be upgraded |
| By default the program went on every physical card, and `ixgbe` and `igb` reset the link at that | A list of tried drivers. It has only `veth`, so **an ordinary server gets no filter until its card is named** | A list of bad drivers: we cannot know it |
| Conntrack kept each connection for five days | The entry is deleted at the hand-over, with two netlink calls, and only on hosts that track | `notrack` needs a rule in the operator's firewall. Deleting at the close misses a killed edge |
| A killed edge's two resets were lost if the link was out | The guard holds the XDP links through its first round, and repeats until 3 s | Holding them throughout: XDP would swallow the acknowledgements that the kernel must answer. Repeating for longer: systemd waits for the guard before it restarts the edge |
| A restart took the program off the card | The links are inherited, and their program is replaced in place | |
| Below a bridge nothing was taken over, silently | `status` names the device by which viewers arrive | Taking those over too: we cannot tell which card below a bridge a viewer uses |
| A connection hung at its first fragment | The frozen socket's filter, which used to drop everything, passes segments to the loop's ring | Teaching XDP each case. It cannot join fragments, and the filter also covers IP options, extension headers, tags and a second device |
| All bursts had the same IP identifications | A counter for each connection | Deriving it from the sequence number repeats it in a retransmission |

Smaller ones: a viewer who keeps its end open is forgotten without a reset, an IPv6 "too big" under 1,280 bytes is ignored, and a connection is not handed over before the kernel has measured a round trip.

## Falling back while it runs

A card or a cloud's filter may carry the kernel's packets and drop ours. A probe at the start would need a peer beyond the card that speaks TCP to us, and only viewers do. So each loop's first hand-over is the probe, and the others wait for it.
A hand-over is silent if three retransmission timeouts pass and nothing is acknowledged. Hand-overs pause if the probe is silent, or 17 of the last 32. The kernel's socket is then thawed to send the reset, as ours might not arrive.
That costs the probe's viewer about 1.5 s and a new connection. The pause doubles from 10 s to an hour.

The threshold is fixed, and is not compared with the kernel's connections. So an outage of the uplink pauses hand-overs too, and so can clients that go silent on purpose. Both cost only capacity. A path that fails only for some viewers, or only midway, does not trip it.

## A joining edge

It learns `network_cards` from a shield, so it held its capabilities through that call. Now a child without any joins first, and reports the cards and ports. The edge attaches, gives up its own, and joins again, as after a restart.

## Fuzzing

`tcp_fuzz` under both sanitizers failed after 20 minutes and 3.4 million inputs. A header with two SACK options kept the first one's blocks beyond the second's count. Nothing read those, and the parser now clears them.

## What is left

- `direct-fragments-meet-a-firewall`. What XDP does not recognise reaches the socket's filter only through the firewall, which no longer knows the connection. Linux by default takes it up again, but not with `nf_conntrack_tcp_loose = 0`, or a rule that wants a SYN.
  Keeping the entry would not help, as its window is stale. `notrack` and `accept` rules for the viewers' ports should (not tried).
- `direct-echoes-zero`. `TCP_REPAIR` does not tell the peer's last timestamp. Linux ignores an echo of 0. The XDP program could note the timestamp before the hand-over.
