# Status of 2,043 nodes in two seconds

## The problem

Admin ports listen on loopback, and links between machines use mutual TLS. Yet one command must hear from every
node within 2 s, while some of them hang.

## Options

Measured against stand-ins for 2,043 nodes on 43 loopback addresses, with the certificates that `init` made, and 49
nodes that accept a connection and say nothing. The machine was busy with other work.

| Option | Wall time | CPU of `status` | Result |
|---|---|---|---|
| Admin ports in plain HTTP on every interface | reasoned only | | Cheap, but orders would carry their token in the clear, and anyone could read a node's state. |
| A mutual-TLS control port on each node, all asked at once on up to 15 threads | 1.6 s | 3.7 to 4.8 s | **Wrong.** The handshakes did not finish, and healthy origins were reported down. The stand-ins' own CPU was short too, but 2 cores gave `status` only 3.0 s in any case. |
| The same, but two nodes of each machine gather its reports over loopback | 1.67 s | 0.5 to 0.6 s | Right in five of five runs, two of them on 2 cores. |
| Reports ride up the tree on refreshes | reasoned only | | It sees nothing of a node that is cut off, which is when status matters. |

The third is in use. The wall time is the wait for the nodes that hang. With 81 real nodes it took 0.1 s, and
1.62 s with three of them paused, which it named.

## The wrong guess

I expected a P-256 handshake to cost well under 1 ms, so that threads would be enough. With OpenSSL 3.0 it costs the
client 2 ms or more. The profile is flat, with read locks and big-number arithmetic at its top. Starting all
handshakes together also makes them all finish late, so being a little too slow loses nearly every answer.

## What keeps it right

A gatherer may itself hang. So two are asked, and any node that they did not report is then asked directly, in the
time that is left. A machine is believed only about its own nodes. A fleet with one node on each of 2,000
machines gains nothing from this, and needs about 5 CPU seconds or a longer `--timeout`.
