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

## A megabyte for each disk thread

In a two-hour soak the origin that was never restarted still crept from 44.0 to 48.4 MB. We again looked for a leak. Three
origins in virtual time ran for 7.5 hours, with and without a peer restarting every minute, and their heap stayed level.
It rose at first by 97 bytes a segment, but that was the simulated disk, which keeps a tenth of the removed files for a
power cut.

A real origin's `/proc/PID/smaps` showed about 1 MiB in the arena of each of the twelve threads that read files all the
time, and 12 KiB in most of the 32 that publish. One of those reads a file only when an object is put again, and from then
on it holds the room too. `malloc_trim` leaves the free end of a thread's arena alone, and the trimming limit above let
it stay at 1 MiB. So memory rose by a step whenever another thread took its turn, and could have risen by 32 MiB.

`node tests/outside/run.mjs local out --soak --seconds 2400 --cuts --retention 60`, one run each, with the same seed. The
figures are MiB in the first origin: medians of minutes 15 to 20, and 35 to 40.

| Trimming limit | Threads' arenas | Resident | In use, by `mallinfo2` |
|---|---|---|---|
| 1 MiB | 12.4, 13.1 | 41.9, 43.2 | 8.7, 9.2 |
| **128 KiB** | 3.4, 3.6 | 32.9, 33.5 | 8.8, 9.3 |

We have not traced the half megabyte by which memory in use rose in both. The ledger's snapshot was 0.72 to 0.75 MB at
minutes 39 to 45, and the first run, which went on, was level from minute 38 to 45.

A later soak of 0.2.0 (`--soak --seconds 2100 --retention 60 --viewers 40 --crowd 20`, one run, on two cores that were too busy to judge any deadline) showed no lasting rise.
The first origin's resident memory stayed between 36.3 and 36.8 MiB from minute 15 to 35. `flat` held for origins, shields and routers. It failed for two restarted edges, which grew to 43 and 45 MiB,
where the edge that was never restarted also stood. No test runs under a cgroup's limit: those of memory use `RLIMIT_DATA`.

Trimming sooner cost nothing that we could measure. In three alternate runs of `bench/origin.mjs --channels 1 --window 100` on
tmpfs, the busiest origin took 0.043 to 0.049 cores before and 0.045 to 0.048 after, and a segment's median was 21 to 27 ms
before and 23 to 25 after. On a shared disk the medians were 29 to 36 and 31 to 49 ms.
