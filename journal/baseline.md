# The baseline, and how the benchmark was made

The baseline is commit `6e578b2258d5a7f4fc4a6556c507aea21743421d`. Later versions are timed beside it with
`tidewave bench --beside tidewave:baseline=PROGRAM`, never against the figures below. See [the latest comparison](http-server.md#against-the-baseline).

## Figures

Viewers per edge core, median and range of three alternated rounds, beside Debian's nginx 1.22 on OpenSSL 3.0. A Xeon
VM, loopback, BBR, one core for the edge and four for the load, 2,000 connections. The machine's other cores were
heavily overloaded at the time, most of all during the TLS rows, and the ranges show it.

| Cell | Baseline | nginx | Ratio, round by round |
|---|---|---|---|
| Full size, HTTP | **6,889** (5,921 to 7,318) | 6,109 (5,922 to 6,204) | 1.11 (0.97 to 1.24) |
| 1/100, HTTP | 41,525 (40,750 to 43,374) | 36,713 (34,953 to 41,645) | 1.11 (1.04 to 1.19) |
| Full size, TLS | 3,399 (3,187 to 3,927) | 1,936 (1,916 to 2,276) | 1.77 (1.40 to 2.03) |
| 1/100, TLS | 32,583 (29,443 to 41,040) | 25,225 (24,156 to 25,918) | 1.35 (1.17 to 1.58) |

The kernel took 96% of the baseline's time at full size in plain HTTP, and 85% at 1/100. Debian's nginx is not the best
peer with TLS: in single 2 s rounds at full size, on a quieter machine, ATS on OpenSSL 3.6 gave 4,355 and nginx 1.31 3,781.

The default run with nginx beside it took 149 s.

## Decisions

**An open loop, steered to two thirds of a core.** A closed loop saturates the edge, which then batches its work as no
edge with headroom does, and it hides a stall by not sending. Here ticks fall due whatever the edge does, and their
wait counts from then.

**A plain origin for the peers.** Putting them before a Tidewave edge would have given them its session tokens in their
cache keys (reasoned only). They get the same packager's stream from a plain origin instead, with shorter URLs and
headers, which favours them.

**The audience's own checks.** The load is built from the audience's session and catalog, so every byte and playlist
is checked by the code that judges rehearsals. It costs little: four load cores were under 30% busy in every cell.

## What the number depends on

The bunching of requests, more than we expected. Each load thread sends what is due every 200 µs. With one thread
instead of four the bursts are larger, the edge wakes less often, and at 1/100 size in plain HTTP:

| Load threads | Baseline | nginx | Ratio |
|---|---|---|---|
| 4 | 41,525 | 36,713 | 1.11 (1.04 to 1.19) |
| 1 | 77,187 (63,574 to 88,393) | 50,850 (50,559 to 68,506) | 1.52 (0.93 to 1.75) |

Bursts flatter the leaner server, because a wake-up costs both the same. Four threads stay the default, as nearer to
independent viewers, though they give the worse ratio.

## What went wrong

- The pace rose until the edge's process had two thirds of a core. On a core shared with something else it never does,
  and the pace ran away until viewers waited 5 s. It now halves when the median tick waits over 100 ms.
- Connections first joined at a fixed 1,000 a second with TLS. Debian's nginx fell behind, clients timed out and shook
  hands again, and the "measurement" was of handshakes: 289 viewers a core. We had assumed that a handshake takes well
  under a millisecond. It took 2.8 ms on Tidewave too, because that machine's OpenSSL configuration prefers P-384. Joining
  is now paced by the edge's CPU use, and ends only when every connection has a session.
- In one 2 s round nginx held its large segments up, so that mostly cheap ticks were counted and its figure rose. A
  round now needs 95% of the mix's bitrate over the ticks that it counts.
