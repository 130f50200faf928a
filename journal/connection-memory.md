# Memory that connections hold

## The problem

Each buffer had a limit, and their product had none. On 919eca0, with everything on loopback:

| Clients | 919eca0 | Now |
|---|---|---|
| HTTP/2, 100 streams with a 15 KB cookie each, no window; data limit of 2 GiB | Died at 675 connections | 1,500 connections, 80 MiB at the peak, none shed |
| 40 unfinished uploads of 60 MiB, `max_buffered` 1 GiB | 2,419 MiB | 980 MiB, 27 shed |
| 2,000 unfinished ClientHellos of 112 KiB; limit of 256 MiB | 156 MiB, held down only by the 10 s timeout | 64 MiB, 1,767 shed |
| 9,000 unfinished heads of 15 KB; limit of 96 MiB | Not run | 41 MiB, 7,600 shed |

Each is one run. The figures are peak resident memory, of which the idle node has 16 MiB. The first row was mostly a plain waste: a
stream kept its head until its reply was taken. Freeing it does not close the hole, as a stream that announces a body must keep its head.

## What is counted

A connection reports a `Footprint` after each turn, and its server adds the change to an account. The process's sum is one atomic, which an
account touches only after moving 64 KiB.

| Way to count | Verdict |
|---|---|
| Replace `malloc` and charge the current connection | Exact, but a cached segment would be charged to whoever first asked for it. Not built |
| Watch resident memory | Says that there is too much, not whose it is, and seconds late. Not built |
| Ask each layer what it holds | Chosen. nghttp2 is exact, through its allocator. OpenSSL is an estimate |

Counted against measured growth: 77 and 76 MiB for heads, 121 and 64 for HTTP/2 streams, 267 and 148 for handshakes. It errs upwards.

A reply is mostly a reference to a cached body. Charging its size would put gigabytes on an edge whose viewers all share 20 MB. Charging
nothing would let slow readers pin any number of segments that the cache has dropped, and a range of one byte pins the whole. So a reference
is charged the body's size divided by its reference count, as the kernel's PSS does for pages. That needs no table.

Kernel buffers count only once a connection has lagged for 3 s. Healthy downloads keep far more there than any limit that would be useful.

## Who is shed

1. Never a viewer with a session, at most 40 KiB of request state, and a pace that delivers what it holds in 30 s. A session alone is no
   protection, because anybody can get one. The pace is read from acknowledgements: a slow reader can take half a minute to wake its socket.
2. Those that make no progress, if they hold enough to cover the excess. Else all the rest too.
3. Among them, by bytes times seconds without progress.

The first design had only rules 1 and 3. Under it thousands of small strangers would get an encoder's upload shed, since that is the largest
single holder. A strict order, stalled before moving, fails the other way: fresh 60 MiB uploads would cost every idle connection first, and free nothing.

Rule 1 alone left a hole. Connections that each asked for one session's playlist, and then sent 15 KB of a head, were all protected, and an edge
under a cap of 96 MiB died at about 1,800 of them. A lower bound for each only changes the number. So when the requests of protected connections fill
the limit by themselves, the largest go. Their replies do not count for that, as honest viewers' can be large. A request that awaits its answer is
also charged its head, since a newcomer that is held keeps its whole URL.

Loops share no lists. A server sheds only what it holds beyond an equal share of the limit, so a flood on one port costs another nothing. The
price: a server within its share goes on growing until the guilty one's next sweep, a second at most.

The limit is not a setting. A quarter of the memory leaves room for a shield's cache, which takes half.

## Cost

Instructions in the process for one playlist request, by callgrind over 30,000 requests from `h2load`, at b7b8634 and ed73f46:

| | Before | After |
|---|---|---|
| HTTP/1.1, plain | 10,103 | 10,321 |
| HTTP/2, TLS | 51,505 | 52,096 |

There is no new system call for a request, and one a second for each connection that is in the middle of a reply.

## Testing under a cap

The tests use `prlimit --data`, which needs no privilege and ends the process as a cgroup's limit would. It also counts thread stacks that were
never touched, 350 MB on an origin, which made the first run fail. So they set a stack of 1 MiB. No test runs under a cgroup's limit.

## Requests that wait

Connections that showed a session and each held 100 blocking reloads killed an edge capped at 96 MiB after about 210 connections. Two guesses
were wrong: that a held stream was charged too little, and that the playlist handler's list of abandoned requests was the cause.

heaptrack put the heap's peak at 19 MB, far from the cap. `VmData` was 70 MiB before the first connection: the first cached segment had mapped a region
of 66 MiB for huge pages, and a limit on data counts whatever is writable, touched or not. That left 26 MiB for a limit of 24, and the count was
right (24.9 MB counted for 22 MB of growth). The last straw was the list of held requests, which at 350 bytes each doubled from 5.8 MB in one allocation.
The region now becomes writable 2 MiB at a time. The same load then peaks at 27 MiB of data, and 111 of 266 connections are shed.

The lists were a hole all the same, if one that our clients were too slow to show. An abandoned request stayed, uncounted and with up to 16 KB of its head,
until its list was next swept: 50 ms for most, 500 ms for a fill, 1 s at a router, and for blocked reloads until the list doubled.

| Way to close it | Verdict |
|---|---|
| Sweep more often | Each list needs its own rule, and the bound still grows with the rate of requests |
| Charge a request until its handler drops it | Counts right, but shedding would then free nothing at once, and go on to honest clients |
| The connection owns the handler's state, and lists hold weak references (`http::Parked`) | Chosen. A reset, a close or a shed frees it at once, and a list's entry is 32 bytes |

It serves held playlists and masters, segments that await a fill or a fair share, a router's queue, and fills held at a shield or relay. Polls never wait.
An upload is meant to outlive its connection, and counts against `max_buffered` until it is stored. Requests for a snapshot, an origin's disk or the machine's
status keep only their responder, for as long as that one piece of work takes.

A held newcomer is charged its head, but its copy of the URL had grown by doubling. With URLs of 15 KB an edge grew by 47 MiB under a limit of 24, and now by 26.

The phantom 66 MiB had made the caps in the tests stricter than they looked. So those tests now also compare the growth of resident memory with the limit.
