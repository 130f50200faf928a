# An edge core, again: the cipher and cache misses

**The problem.** At b94c155a the direct transport admitted 2.12 times what nginx carries, with one round of 1.58, and the default 1.29. The aims were 2.5 with no round under 2, and 1.5.
**Direct now has 2.52, and its worst round 2.26. The default has 1.39, which misses its aim.** Both figures need ipsec-mb 2.0 on their processor, and Debian 12 lacks that. The image carries it. **Without it direct had 1.83, which is no gain.**

## The climbs

A quiet Zen 3 virtual machine without AVX-512, with ipsec-mb 2.0 from Debian 13. Each round ran nginx 1.31 with BBR, then direct, then the default. The benchmark and the reserve are unchanged.

```sh
tidewave bench --measure capacity --rounds 1 --seconds 4 --edge-cores 2 --load-cores 3-9 --path-cores 10-28 --tree-cores 29-31 ...
# --busy 0.78 --edge nginx:peer=$NGINX@bbr, or --busy 0.68 --transport direct, or --busy 0.66
```

| Viewers; busy | nginx | Direct | The default | Times nginx |
|---|---|---|---|---|
| Round 1, on a busy host | 1,079; 82% | 3,183; 85% | 1,911; 83% | 2.95 and 1.77 |
| 2 | 1,287; 90% | 3,242; 81% | 1,653; 76% | 2.52 and 1.28 |
| 3 | 1,359; 94% | 3,068; 79% | 1,891; 84% | 2.26 and 1.39 |

Direct's tick took 501 to 530 µs, and the default's 872 to 912. Five climbs ended at a refusal. The default's second fell behind at 1,735 viewers, 99% busy, one step after 75%. That was not traced.

The same program without ipsec-mb 2.0, so with libgcrypt, on another such machine:

| Viewers; busy | nginx | nginx with our XDP program | Direct | Times each |
|---|---|---|---|---|
| Round 1 | 1,200; 88% | 1,477; 90% | 2,419; 81% | 2.02 and 1.64 |
| 2 | 1,375; 99% | 1,521; 91% | 2,518; 77% | 1.83 and 1.66 |
| 3 | 1,368; 94% | 1,265; 87% | 2,228; 79% | 1.63 and 1.76 |

b94c155a had admitted 2,433, 2,204 and 2,616 on a third machine. **So on Zen 3 no climb shows a gain from dropping acknowledgements or prefetching connections.** Only the profiles on Zen 4 do.
A tick took 615 to 708 µs here. That is about 150 more than with the library, of which the cipher explains about 100. The rest may be the machine.
The former program was on neither machine, and the default did not climb without the library. Across the two machines, direct with the library has 2.2 times the viewers of nginx with XDP, and the default 1.3.

## Each change by itself

On a Zen 4 whose cores were shared with other work, and whose kernel zeroes new pages. One edge changed its variant every 230 ms under one profile, and the samples were sorted by time. Figures are µs a tick. Compare only within a row.

| Change | Before | After | |
|---|---|---|---|
| Prefetching for the cipher, direct: the cipher alone | 232 | 170 | Kept |
| The same in the default: the cipher; all | 272; 1,286 | 190; 1,186 | Kept |
| [Dropping direct's redundant acknowledgements](thinning-acks.md) | 820 | 765 | Kept |
| Prefetching the next two connections, and the key: our own code; all | 226; 794 | 200; 769 | Kept |
| Sent pages rest for 100 packets, and for 8, in place of 400 | 769 | 775 and 893 | Not taken |
| The default writes 64 KB at a time, not 128 | 1,186 | 1,237 | Not taken |
| The default splices sealed pages into the socket | 1,186 | 1,105 to 1,124 | Lost: 55fb9835 |

**Our prefetching had made Zen 4 slower than none.** It had been [tuned on Zen 5](xdp.md#prefetching), where only a prefetch into the first cache helped. On Zen 4 the cipher still waited on its loads. In µs to seal 0.95 MB from memory, in bursts of 64 KB:

| | None | 3 KB into the first cache, as before | 1.5 KB into the first | 1.5 KB into the second | From the cache |
|---|---|---|---|---|---|
| ipsec-mb 2.0 | 165 | 190 | 150 | 132 | 91 |
| ipsec-mb 1.3, on a slower core | 223 | 252 | 214 | 201 | 142 |

It now asks for both, 1.5 KB at a time. In an edge that was as quick as the second cache alone (170 against 176), and it keeps the prefetch that Zen 5 needs. **Zen 5 and Xeons were not measured again.**

**ipsec-mb 2.0** has a routine for VAES without AVX-512 that goes over the bytes once. On Zen 3 it had sealed 0.95 MB in 120 µs, against libgcrypt's 214. The program is linked with Debian 12's version 1.3, so it opens the newer one by name where that is installed.
Its key expansion then binds to version 1.3's, which is the standard one. `aead_test.cc` compares both sizes of key with OpenSSL at every size of record, but only on a machine that has the library.

**Splicing** spares the kernel new pages, their zeroing and the copy, but the cipher then writes to cold memory. It lost on safety: nothing says when the kernel is done with a page.
An acknowledgement does not, since a receiver on the same host keeps the page itself until it reads. `MSG_ZEROCOPY` does say so, but a tun copies such packets, so it needs a real card to be judged.

**Wrong guess:** that prefetching connections would save 80 µs. It saved 25. What is left of our own code is flat, with no function over 9 µs.

## Other traffic

Viewers per core on the shared Zen 4, in alternated rounds. Rows on the path have 600 viewers.

| | 0.5.0 | Before these changes | The default | Direct | nginx |
|---|---|---|---|---|---|
| 1% loss | | | 1,097; 1,018 | 1,647; 1,828 | 1,020; 925 |
| HTTP/2 | | | 1,368; 1,236 | 1,581; 1,775 | 1,060; 1,170 |
| Small segments on loopback | 31,398; 30,510 | 32,449; 30,653 | | | 25,402; 25,746 |
| That with three loops | 34,463; 34,202; 33,823 | 34,997; 33,062; 33,649 | 33,044; 35,159; 32,583 | | 28,081; 29,132; 29,001 |
| That with one loop, over HTTP/2 | 22,472; 22,306 | 20,915; 24,012 | | | 25,458; 25,974 |

**The bug fixes since 0.5.0 cost nothing that shows,** in HTTP/2 or with several loops. The sessions' accounts that all loops share take 1.5% of the time outside the kernel, their lock included. More than three loops were not tried.

**HTTP/2 with small segments is the one case behind nginx, at 0.87, and stays so.** It costs 26 µs a tick more than HTTP/1.1: nghttp2 about 8, swapping its memory 3.5, and the rest is spread thin. In pairs side by side:

| Tried | Viewers per core | |
|---|---|---|
| Finding a session's zeros with `memcmp`, and prefetching the next one's memory | +9, +4, −8% | Not taken |
| A larger cache of free blocks in `malloc` | 0% | Not taken |
| The heap in huge pages (`glibc.malloc.hugetlb=1`) | +6, +4% | That is the host's choice, and this one gives them only on request |

## What stands in the way

In µs a tick, on the shared Zen 4, with 700 viewers for the default and 1,200 for direct.

| | The default | Direct |
|---|---|---|
| The cipher | 190 | 178 |
| Zeroing new pages, and the copy | 135 | 124 |
| Entering interrupts and setting timers | 161 | 31 |
| The rest of the kernel | 522 | 236 |
| Our own code and the C library | 177 | 200 |

- **The default is 69% kernel.** BBR sets a timer after each of a tick's 17 packets, and no option of a socket stops that. Each of 163 acknowledgements is built, routed and looked up before the filter sees it.
- **Direct needs 16% less for 3 times nginx.** Pages and their copy are that much, and only a transmit ring on a real card can remove them.
