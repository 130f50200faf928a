# A crowd at a busy edge

**The problem.** A refusal costs a connection. A crowd that connects faster than the edge can refuse fills the listen queue, and viewers who
must reconnect wait in it until they stall. `overload-processor` showed 124 stalls on one machine and none on a faster one, where its
crowd turned out to be only 1.5 times the capacity. A slow ramp there found 76,000 to 80,000 for seven edges at 0.15 of a core.

The runs below step from 25,000 viewers to 150,000 in 4 s (the last two to 160,000): about 4,500 connections a second at each edge. One run each, at 1/100 size.

| Design | Stalls | Changes of edge | Wait p99.9 | Publish to edge p99 |
|---|---|---|---|---|
| One queue for all | 1,130 | 274,000 | 1,802 ms | 7,078 ms |
| Sort by first bytes, and give newcomers only spare time (acdb430) | 162 | 1,467,000 | 2,097 ms | 2,097 ms |
| Also refuse those who have waited 1 s, in one packet (ad713e0) | 0 | 8,800 | 1,409 ms | 1,540 ms |
| Also admit few of those who queued for 250 ms (cfc1dc5) | 0 | 0 | 319 ms in the crowd's first 5 s | 877 ms at most in them |
| Also close for 2 s when those places run out | 0 | 0 | 205 ms | 639 ms |

**Strict priority was my first guess, and it never recovered.** A newcomer who hears nothing gives up after 2 s and connects again. Accepting,
watching and closing that connection costs about 12 µs, and 6,400 a second took all the spare time, so for 35 s nobody was admitted or even refused.
A refusal costs only half as much again, and buys half a minute of quiet. So refusals are the one kind of newcomers' work that must not wait.

**A cheap refusal.** It was 31 µs, and is about 19: the connection never enters the epoll set, the reply and the FIN leave as one packet, and the
server does not linger. It still passes through the parser and the handler, which are a seventh of the time. A prebuilt reply would
save that, and lose the access log and the checks of entry and channel (reasoned only).

**Admissions were the rest of the deficit.** In the second before the queue was overdue, 19,000 got in, whose load then left too little for refusing.
Refusing all who queue for 250 ms would also refuse an audience that restarts, or a lone viewer after a pause. So those who queued draw on an allowance
that every viewer who leaves adds to. `storm-restart` refuses nobody with it.

Tried earlier, with one queue on a single edge: accepting 64 or 128 connections a round instead of 32 gave 2,175 and 3,358 stalls instead of none,
a shorter listen queue changed too little to tell, and pacing joins after two late ticks let the same 2,000 in.

## More crowd than there is time to refuse

A round gave viewers 2 ms, and then refused up to 128 overdue newcomers, which on a slow processor takes longer. These runs cut the quota so
that the first 25,000 viewers take most of it. One run each, on 4 or 5 busy cores. The void ones had a late audience.

| While viewers are behind | Stalls at 0.085 of a core | Publish to edge p99 | Refusals heard, of those sent | Stalls at 0.11 |
|---|---|---|---|---|
| Up to 128 a round | 40,073 (27,252 in another run) | 41 s | 201,049 of 366,731 | |
| Up to 8 a round | 1,314 | 1.5 s | 11,688 of 212,120 | |
| 0.25 ms a round, after 300 ms of backlog | 5,017 (void) | 2.3 s | 10,826 of 232,340 | 1,258 (void) |
| Also a listen queue of 512 | 811 | 1.1 s | 76,712 of 315,028 | 183 |
| **A queue of 0.3 s instead, and 250 ms for spare time** | 498 | 1.3 s | 183,829 of 261,923 | 105 and 84 |
| The same after 700 ms of backlog | | | | 74, with publish p99 at 1.2 s instead of 0.9 |

**No split of the time was enough.** At 830 refusals a second, a queue of 4,096 takes 5 s to pass. Players wait 2 s, so after the first seconds not one
refusal was heard, the crowd never shrank, and no viewer's new connection got through. A short queue makes the kernel drop the excess for free.
Those who get in have often spent a second on a repeated SYN, so the second that they then waited for spare time had to go too.

**Not solved: new connections during the rush.** The kernel drops a viewer's SYN as readily as a newcomer's. The stalls that are left come while the crowd
is being sent away, and their number fits the 500 hoppers, who connect every 4 s (the reports do not name a viewer's habit). In a profile of those seconds 81% of
the edge's time was in system calls, so a cheaper reply would gain little. A socket filter on the listener could drop newcomers' requests alone, but would
give them no `Retry-After`, and sees nothing under TLS (reasoned only).

## With TLS

The request comes only after the handshake, which is the cost. A ClientHello shows one thing: whether the client has a ticket, as a browser that is playing does.
Those go first. A forged ticket buys only the place in the queue that everybody had before. The others are taken latest first, since in a
long queue the oldest gives up before its handshake is done.

With 8,000 viewers on four edges at 0.15 of a core, and 12,000 more in 4 s:

| | Stalls | Wait p99.9 | Refusals heard |
|---|---|---|---|
| First come, first served, and nobody resumes | 138 | 1,507 ms | 59 |
| Tickets first, then the latest | 0 | 102 ms | 3,884 |

The second row needs `resumers = 1`. A larger crowd could not be played: making its key shares used up the audience's cores.

## Retry-After

It was 2 to 15 s, or up to 60 s if the processor was short. At full count 650,000 waiting newcomers then made 76,000 connections a second, which filled some machines' network
while no processor was short. Always using 60 s would leave freed places empty when few are waiting. So the range follows the refusals' rate, through a leaky bucket
that drains at 3% of the viewers a second. That rate refills a seventh of an edge in 5 s.
