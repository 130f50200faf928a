# Dropping the direct transport's redundant acknowledgements

**The problem.** A tick brings 163 acknowledgements. XDP looked each one's connection up and copied it to the loop, which parsed it and ran TCP on it. By profile that was about a sixth of a tick.
The cost is mostly cache misses, since a megabyte of video passes through the core between two of them. [A first try](direct-transport.md#thinning-acknowledgements-gained-nothing-that-we-could-show) could show no gain on a busy machine.

**The decision.** After each run, and each acknowledgement that it reads, the loop writes a range into a table that XDP shares. XDP drops bare acknowledgements in that range before it looks anything else up. By profile on Zen 4 it saved 55 of 820 µs a tick. [Climbs on Zen 3](edge-core.md#the-climbs) were too coarse to show that.

| Option | |
|---|---|
| Keep them all, in smaller ring entries | Not built. It leaves the lookup and TCP's work, which are most of the cost |
| XDP judges alone, by the last one that it passed | It cannot know which is the last of a flight |
| XDP moves the range on by itself | Not built. It would also drop those that follow within the same millisecond, but two cores would write each line |
| **The loop writes, and XDP only reads** | Chosen. 16 bytes for each of 65,536 places, by a hash of the addresses |

The table has no lock. Its second word is a check over the connection, the peer's sequence number and the first word. So a torn write or another connection's entry drops nothing, and neither does an entry from before the viewer's last request.

## Which may go

Only those that [could wait in a batch](edge-roofline.md#each-change-by-itself) before: no loss, no probe, and no closed window. One passes for each *stride*. So do all from the one that makes room for the next send, and all from the last segment but one.
Without that last rule, a viewer that delays the acknowledgement of an odd segment draws a needless probe.

In the model of `transfer_test.cc`, on 30 links from 10 to 400 Mbit/s and 3 to 100 ms, with three sizes of segment. Its viewer acknowledges every second packet. Times are beside those with no thinning.

| Stride | Read, of 366 | Mean time | The worst link | At 1% loss: mean; worst |
|---|---|---|---|---|
| A quarter of the window, one round trip's bytes, or 128 KB | 58 | 1.021 | 1.16 | 1.021; 1.12 |
| That, but none in BBR's start-up | 132 | 1.013 | 1.04 | 1.021; 1.13 |
| The first, but none while the window grows | 63 | 1.015 | 1.05 | 1.012; 1.07 |
| A quarter of the window, half a round trip's bytes, or 48 KB | 81 | 1.015 | 1.15 | 1.006; 1.07 |
| **That, but none while the window grows** | 86 | 1.010 | 1.03 | 1.001; 1.03 |

**So a download takes 1% longer in the model, and up to 3%.** On the benchmark's path a segment's mean stayed at 170 to 180 ms, where 1% cannot be seen. At 1% loss only a sixth are dropped.

**Wrong guess:** that waking for the acknowledgement which makes room would keep a growing window as quick as before. On long, fast links it cost 16%.

## Across a restart

The broker and the XDP program outlive `tidewave restart`. The table comes as a third descriptor, which an edge of 0.5.0 has no room for, so the kernel closes it. From the broker of 0.5.0 none comes, and nothing is dropped.
So the broker's version did not have to rise, which would have cost such an edge its direct transport. A real edge was restarted from 0.5.0 to this and back, and sent directly each time.
