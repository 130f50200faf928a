# An origin's memory

## The problem

Two observations had no explanation. At full count an origin reached 1,512 MB, where the benchmark with the same window
showed 350 to 410. And in a one-hour soak one origin grew from 71 to 82 MB after its window was full.

## Wrong guesses

We suspected a leak: notes or fetch counts that never expire, states that somebody retains, queues for a dead peer. Each
has a bound, and three origins in virtual time keep a flat heap for hours once the history below is fixed. The large
figure was not memory in use at all.

## Freed memory that glibc kept

An origin of 346 MB had 108 MB in its main heap. The rest lay in other threads' arenas, freed but not returned.

- Each compaction ran on a new thread, and built a second ledger there. glibc allows eight arenas for each core, and an
  origin has over 45 threads. On a large machine a new thread takes over the last one's arena. On five cores or fewer
  the arenas are all taken, so each new thread gets the next in turn, and leaves a ledger's worth in it.
- glibc raises its limits for unmapping and trimming to fit the largest block freed so far, up to 32 and 64 MB. So each
  of the eight background disk threads kept room for the largest journal that it had read.

`GLIBC_TUNABLES=glibc.malloc.arena_max=16 node bench/origin.mjs --window 900` plays a 2-core machine on a large one. One
run each, in MB for the largest origin, a minute into the run:

| | Between compactions | Peak |
|---|---|---|
| Before | 1,998, and rising | 2,265 |
| **One lasting thread that trims after itself, and both limits fixed at 1 MiB** | 187 | 582 |

The cores of that full-count run's origins were not recorded. The next such run, with this change, peaked at 378 MB.

| Other option | Why not (reasoned only) |
|---|---|
| Another allocator | It would change the edges too, whose figures were all measured on glibc's. |
| One or two arenas for all | The second ledger would then be built between the first one's blocks, under the loop's lock. |
| Compacting without a second ledger | It would remove the peak, but needs notes that can be shared between threads, as the timeline can. |

## A history that was still filling

The log's history was bounded only by its 16 MiB, which a quiet stream takes hours to fill. That is bounded, but not flat.
The leader's copies also had up to twice their size reserved, so a change of leader changed the memory. Entries now leave
after five minutes too. `Origins.MemoryStaysFlatOnceTheWindowIsFull` fails without that.
