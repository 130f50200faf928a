# A broker keeps the direct transport's capabilities

## The problem

With the direct transport, the threads that parse strangers' bytes kept `CAP_NET_ADMIN`, `CAP_NET_RAW`, `CAP_BPF` and `CAP_PERFMON`. They needed the first for `TCP_REPAIR` and conntrack at each hand-over,
and all four for `tidewave restart`. One memory fault in a parser would have given away the host's traffic and the kernel's memory.

## The choice

A child process, forked before the first thread, keeps them. The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Choice | Not chosen |
|---|---|---|
| Where the capabilities live | A process | A thread of their own shares the loops' memory, so it would protect nothing |
| What the edge may ask for | To take over or thaw a socket that it passes. The broker reads the addresses from that socket | Giving the edge the XDP program's table of connections. It saves a message, but whoever writes that table can read any TCP connection of the host |
| The packet socket | The broker opens it, and locks a filter on it that drops everything | Without the filter, binding it takes no capability, and then it reads the card |
| A restart | The broker and its XDP program stay, and the successor asks for new rings. Messages carry a version, and at another one the edge uses the kernel's TCP until the service restarts | Replacing the broker too. It would have to run a program or load BPF code that the edge names |
| Waiting | The loop waits for a hand-over, as the socket must hold no byte meanwhile. Each loop has a thread in the broker. Releases are sent once a tick, and nobody waits for them | One thread for all loops would queue a mass failover's hand-overs |
| A broker that is late | After 500 ms the socket's state is unknown, so that viewer is reset. Later ones stay with the kernel until the answer has come | Carrying on with the socket: the broker might freeze it in the middle of a reply |

## What an edge that was taken over could still do

It keeps `CAP_NET_BIND_SERVICE`, to reopen its ports. It can send any frame, detach the XDP program, and have the program thin the acknowledgements of other ports.
Its frozen sockets are in repair mode, with which it could probably make up a connection that the host does not have yet (not tried).
An edge that is started as root keeps root's other capabilities, so use the package's unit.

## What it costs

A new release's XDP program now needs `systemctl restart`, as it already did on the kernel's TCP. Reading a BPF ring with no capability needs Linux 5.19 where unprivileged BPF is turned off.
