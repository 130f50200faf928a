# An edge core's roofline

**The aim was 2.5 times nginx's viewers, and it was missed: 1.95, 2.23 and 1.81 in three rounds.** The climbs cannot tell that from the 2.06 that the direct transport had before.
The cipher, the kernel's copy and the card are three fifths of a tick, and we found no way to shrink them much. A tick is a playlist and a segment of 0.95 MB.

Unless stated, figures are from one core of Zen 3 virtual machines (EPYC, family 25, model 1, VAES without AVX-512) that ran nothing else. Their hosts had other tenants.
There were no hardware counters, and no physical card.

## The climbs

33e21d22's transport, beside nginx 1.31.1 with BBR and OpenSSL 3.6, in this order. Nothing was tuned on these links or this ladder.

```sh
climb() { tidewave bench --measure capacity --rounds 1 --seconds 4 --edge-cores 2 --load-cores 3-10 --path-cores 11-28 \
  --tree-cores 29-31 --round-trips 15,25,45 --link-rates 30,80,300 --ladder 1,2.5,4.5,7 "$@"; }
climb --busy 0.78 --edge nginx:peer=$NGINX@bbr
climb --busy 0.70 --transport direct
```

| | Viewers | Busy, % | µs a tick | A segment's mean in ms, and when idle | The next step |
|---|---|---|---|---|---|
| nginx | 1,213 | 92 | 1,490 | 167; 164 | Fell behind |
| Direct | 2,364 | 89 | 750 | 163; 152 | Refused, at 79% busy |
| nginx | 1,133 | 85 | 1,503 | 165; 158 | Fell behind |
| Direct | 2,526 | 79 | 623 | 163; 159 | Refused, but **at 100% busy, with segments taking 663 ms** |
| nginx | 1,193 | 82 | 1,376 | 161; 160 | Stalled |
| Direct | 2,161 | 79 | 727 | 163; 163 | Refused, at 90% busy |
| nginx with our XDP program | 1,528 | 88 | 1,140 | 171; 161 | Held 1,605, too slowly |

On another machine, whose host was busier, one pair gave the kernel's TCP 1,303 against nginx's 1,124, or 1.16, far from its aim of 1.7. A tick cost it 1,263 µs, against 935 in the unreleased work. That was not traced.

On the usual links, before pages rested, one pair on another machine gave 2,306 against 1,115, or 2.07. There the next step was 99% busy, with segments taking 269 ms.
So in two climbs of four, the edge slowed down in the step in which it first refused. That was not traced. The same load's cost swung by a quarter within seconds, which may be all of it.

## Where a tick goes

In µs. The floor is from loops that do nothing else, but for the card's row, which is the profile's. The profile is of 1,650 viewers, and its sampling adds to every row.

| | Floor | Direct, before pages rested | Direct now | Kernel's TCP, 1% loss |
|---|---|---|---|---|
| Cipher, libgcrypt 1.10 | 224 | 313 | 287 | 296 |
| The kernel's copy, pages and stack | 71 | 278 | 214 | 498 |
| The card and XDP, for 163 acknowledgements | 85 | 88 | 85 | 54 |
| Our own code | | 185 | 161 | 84 |
| Interrupts and timers | | 44 | 48 | 225 |
| **Total** | **380** | **908** | **794** | **1,157** |

Unprofiled, a tick costs 1.6 to 2.0 times that floor. For 2.5 times nginx's 1,193, with 80% admitted, it may cost 536. No function of our own takes more than 13.

## Each change by itself

Separate runs differed by more than any change gains. So one edge switched its variant every 2.3 s under one profile, five times over, and the samples were sorted by time.
The cipher's work is the same in most variants, so a tick divided by the cipher's time takes out some of the host's swings. Differences under 4% mean little.

| Variant | µs a tick | Range | Over the cipher's | Our own code | |
|---|---|---|---|---|---|
| Neither batches nor prefetching | 916 | 823 to 1,005 | 2.99 | 204 | |
| Acknowledgements in batches | 895 | 815 to 965 | 2.91 | 177 | Kept |
| That, and prefetching the next two connections. The rows below add to this | 908 | 777 to 994 | 2.90 | 185 | Removed |
| **Sent pages rest for 400 packets, not 48** | **794** | 727 to 833 | 2.77 | 161 | Kept |
| A tick of 2 ms | 845 | 750 to 921 | 2.90 | 169 | Not taken |
| Prefetching the XDP ring ahead of its writer | 918 | 866 to 943 | 2.90 | 180 | Not taken |
| Prefetching plaintext for libgcrypt, 2 KB at a time | 929 | 874 to 977 | 2.97 | 199 | Not taken |

**Acknowledgements in batches.** Each millisecond in which one came ran its connection, mostly for nothing. Now plain ones wait beside the connection's slot until one gives it work, and are then replayed with their times of arrival.
Taking them as one was rejected by reasoning, as BBR would have read that as bunching and widened its window. In the model of `transfer_test.cc`, on twelve links, downloads took the same time to the microsecond.
Runs for a segment fell from 254 to 27 at 25 Mbit/s and 20 ms. A connection's counters may lag by up to 19 acknowledgements.

**Wrong guess:** that cache misses on connections were most of our own time, and worth 80 µs. Far fewer runs saved 27, and prefetching nothing. So we did not rearrange their state.

**Resting pages.** The copy fell from 167 to 117, and the tick was cheaper in all five turns. We take it that the core which stands in for the card still had those lines in its cache.
If so, a real card may gain less. The price is up to 26 MB of the kernel's memory for each loop. These machines showed no zeroing of new pages; on one that zeroes them the change was not measured.
Leaving pages to the card's core, with no reports, saved as much at 1% loss (848 to 744). But that [once cost half of the core](direct-transport.md#the-first-build-was-slower-than-the-kernel), so it was not taken.

## What stands in the way

**The cipher.** In µs for 0.95 MB, from the cache and from memory: libgcrypt 1.10 takes 193 and 224, and 1.12 takes 139 and 166. Prefetching made neither faster.
Neither Debian 12 nor conda-forge gave us a current BoringSSL or ipsec-mb. conda-forge's libgcrypt 1.12 works with the same program, but no climb was run with it.

**A transmit ring cannot be judged on this path.** One loop sealed 52 KB and sent it, in µs for 0.95 MB, one run each:

| | Sealing alone | To a device that discards: copy; ring | To a tap: copy; ring |
|---|---|---|---|
| Zen 3 | 236 | 307; 331 | 340; 340 |
| A busy Xeon, which zeroes new pages | 116 | 241; 146 | 187; 227 |

As far as we know, a tap or veth copies a ring's pages on the sender's core, and we found no sound way to move that to another. The Xeon suggests a gain on a real card, so try it there first.

## HTTP/2 and loss

`tidewave bench --http2` gives the benchmark's own viewers HTTP/2, with Chrome's windows and every byte checked. Each figure is from one run under the profiler, before pages rested.

| | Viewers | µs a tick | Viewers per core | A segment's mean, ms |
|---|---|---|---|---|
| Direct, HTTP/1.1 | 1,650 | 908 | 2,169 | 174 |
| Direct, HTTP/2 | 1,650 | 1,016 | 2,106 | 173 |
| The same, framing 512 KB ahead and not 128 | | 945 | | |
| Direct, 1% loss | 1,350 | 848 | 2,251 | 192 |
| The kernel's TCP, 1% loss | 1,200 | 1,157 | 1,509 | 194 |

Viewers per core is for the whole run, with all its variants. **Neither earlier gap showed.** HTTP/2 costs 12% more by profile, not half more as with `h2load`, and at 1% loss direct is cheaper than the kernel.
HTTP/2's extra is our own code: nghttp2 (21), swapping its arena (17), finding a record's pieces (11) and allocations. Full frames now share one header, whose gain was not measured.
Framing further ahead would halve the extra, but a playlist would wait behind 160 ms of video on a link of 25 Mbit/s. It should follow the connection's rate, which was not built. nginx was timed in neither case.
