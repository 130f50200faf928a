# The kernel's path: XDP, and what else gained

## The problem

A tick (one playlist and one segment, about 0.95 MB) brings 163 acknowledgements. [The socket filter](paced-writes.md) dropped most, but only after the kernel had built, routed and
delivered each. That was 19% of the core, and the filter's gain was never proved. The goal was 1.6 times the viewers that nginx carries.

## Measuring a few percent

On our Zen 5 virtual machine, one program's cost of a tick drifted from 863 to 1,155 µs within two minutes. Rounds of the benchmark, and even windows of 2 s, could not tell the options apart.
So a scratch build switched between them inside one run of 1,000 viewers, every 115 ms in random order, 50 times each. Ignore differences under 3%.

| Each by itself | µs a tick | Packets that reach TCP | Kept |
|---|---|---|---|
| The base: the filter in XDP, and prefetching in strides | 920 | 23 | |
| Without the filter | 1,121 | 168 | |
| Without prefetching | 1,015 | 24 | |
| **Remembering the socket's answer for 30 ms** | 891 | 20 | Yes |
| A coarser filter: half of the window, and no care for the receiver's | 908 | 17 | No |
| Both of those | 846 | 15 | No: with the busiest and idlest windows left out, it was level with remembering alone |
| Prefetching without keeping the lines (NTA) | 914 | 23 | No |
| Writes of 320 KB, and of 64 KB, in place of 128 KB | 911 and 945 | 23 | No |

## The filter in XDP

| Where its state comes from | |
|---|---|
| A table of flows, fed by a second program on the way out | Not built. It needs the outgoing device too, and eviction, and must guess the window and losses |
| **The kernel's own socket, by `bpf_sk_lookup_tcp`** | The socket filter's rules carry over unchanged, in C instead of assembled by hand |

The lookup was half of the program's time, so each core caches the range of acknowledgements that may be dropped. Any other packet of the connection ends the range, as it may tell of a loss.
A retransmission timeout shows in no incoming packet, so the range also expires long before one can come.

The filter helps any server. With it (`nginx@xdp`), nginx's viewers per core rose from 1,088 to 1,259 in one round. Its segments took 178 ms against 176 on clean links, and 405 against 406 on shared ones.

**Which cards.** Root has every capability, so "attach if allowed" would have put a program on a developer's card for a demo. An ambient `CAP_NET_ADMIN` was granted on purpose, and only that turns
`network_cards = "auto"` on. The program hangs on a BPF link, which displaces nothing and goes with the process. Capabilities belong to threads, and the cards are in the configuration, so the log's
thread now starts only after that has been read. A restart has no capabilities left, and inherits the links. No real card was available.

## Prefetching

The cipher was a sixth of the edge's core. Microseconds to seal 1 MB that is not in the cache, as medians of 300:

| No prefetching | The next record at once, as before | Strides of 6 KB | **3 KB** | 1.5 KB | 3 KB, into L2 only | In the cache |
|---|---|---|---|---|---|---|
| 313 | 167 | 172 | **134** | 136 | 300 | 98 |

Aligning the output changed nothing. The prefetching now lives in the cipher, so the direct transport has it too.

## Not built

- **Polling the card from the loop.** With the queue's interrupts already limited to one a millisecond, a poll before writes, at most each 0.5 ms, gave 1,165 µs against 1,155 in the steadiest of five series.
  Most interrupts are the pacing timers, one for each 64 KB, which polling leaves. Only [paced writes](paced-writes.md#why-paced-writes-were-removed) or the direct transport remove those.
- **Sleeping 3 ms between batches** gave 1,113 in that series. It delays every reply, and a full core never sleeps.
- **Filling and control on threads of their own.** Every 2 s the profile showed 43 ms of page faults, as new segments were copied into huge pages. That is the hypervisor: a huge page that the guest has
  not used lately took 6 ms, and one that it had just freed 86 µs. Little else of filling or control stood out, and on one core another thread saves nothing.
- **Halving the edge's own work.** Our code and the C library are a tenth of the core. Apart from the old prefetch loop and copying, no function had over 0.5% of it, so there was no one thing to mend.

## Where it ended

On a quiet machine, one round gave 1,714 viewers per core against nginx's 1,046. That is a cost, and not yet a count of viewers carried. The figures below are single rounds on the busy one.

| A segment's mean, ms | Clean | 1% loss | Shared |
|---|---|---|---|
| Tidewave | 180 | 192 | 404, after a fix of the link estimate, with 400 viewers |
| nginx 1.31 | 176 | 189 | 406, with 450 |

On clean links we lost 0.28% of packets against nginx's 0.11%, which was not traced. With 1% loss the lead in cost vanished, at 1,310 viewers per core against 1,272, presumably as the filter rests during each recovery.

**Joins and HTTP/2 are still behind nginx 1.31.** Both were profiled on loopback with 1/100 segments, and neither was changed.

| For each core second | Tidewave | nginx | |
|---|---|---|---|
| `--measure handshakes` | 1,653 | 1,869 | The same program on nginx's OpenSSL 3.6 did 2,273. It answered most of the burst with a refusal |
| `--measure joins` | 986 | 1,774 | OpenSSL 3.0 and the C library were 89% of the time outside the kernel, and our code 9%. Ours ran at a third of nginx's rate |
| `--measure http2`, in viewers | 17,169 | 24,574 | The kernel was 60%, nghttp2 10%, and swapping its sessions' memory 4%. The gap is 35 µs a tick, or 4% of a full-size one |
