# A CI of twelve minutes

**The problem.** CI took 1,345 s at best on 32 cores. It starts from a fresh clone, on a machine whose caches may be empty. Twelve minutes are 384 core-minutes,
and a review put the builds and lint alone at 270. Then came the tests in real time, with most cores idle.

All figures here are from a machine that other work kept at a load of 30 to 80, with stages run singly. The whole run's duration is calculated, not measured.

## Where a build's time goes

Linking is 0.4% of a build, so I tried no other linker. Processor seconds for one file, from single runs:

| | `edge.cc` | `serving_test.cc` | `cell_test.cc` | `state.cc` |
|---|---|---|---|---|
| As it is, at `-O2` | 8.6 | 10.6 | 13.4 | 10.3 |
| Syntax only | 4.2 | 4.7 | 5.5 | 3.8 |
| With 33 library headers precompiled | 8.2 | 9.6 | 11.8 | 8.0 |
| That, at `-Og` | 5.8 | 6.1 | 10.3 | 7.0 |
| Clang 14 | 5.3 | 9.6 | 11.9 | 9.4 |

**Wrong guess:** that parsing headers is the cost. It is instantiating and optimising the same containers and variants in each file, with no template standing out.

| Option | By itself | Outcome |
|---|---|---|
| Precompiled headers | 12% | Dropped: too little for a file of 188 MB and a sloppier ccache |
| A larger heap before GCC collects garbage | 5 to 11% | Dropped |
| `-Og` under ASan | 22.9 to 12.4 s for a test file | Dropped, for fear of slower tests. That was not measured |
| Clang for ASan | 22.9 to 16.1 s, and 12.6 to 10.9 s | Not taken. The next thing to try |
| Rigs in libraries of their own | Not measured | Kept |
| A dozen files compiled as one | TSan's whole build takes 16 core-minutes, with only the folders that it tests. The review's estimate for all, file by file, was 45 | Kept for sanitized builds |

Batches cost about thirty renames of file-local names, and a rule that such names differ within a library. The release is still built file by file, so a missing include still shows.
They gain least under ASan: 70 of its 161 steps took 30 core-minutes.

## Lint

clang-tidy 14 took 12.4 and 15.0 s on two files, and 22 took 5.3 and 4.8 s. Of the checks that 22 adds, thirteen object to this code's usual ways and are off.

A clone does not say what a change is based on. `HEAD~1` would miss earlier commits, so the base is the last commit that passed on this machine, and without one everything is linted.
The schedule assumes that worst case.

## The schedule

| Work | Core-minutes |
|---|---|
| Builds: release, ASan, TSan, fuzzers | About 65 and 58 (estimated), 16 and 14 |
| Lint of everything | About 47, from 5 s a file |
| Unit tests | About 11 |
| Those under ASan | `timeline_test` took 12 times as long. At that rate 130, or 44 without the seed sweeps, which therefore run under ASan only in `make test-long` |
| Unit tests under TSan; fuzzing; simulation | 2.5; 5; 1.5 |
| Tests on real clusters | About 16, in 1,500 s of waiting |
| Scenarios | 0.4 each, in 49 s |

The builds take all 32 cores for about five minutes. Then `make test` has sixteen for about seven: one for unit tests, three and a half for clusters, and three waves of scenarios.
The other sixteen have about 106 core-minutes to do in that time, with lint at the lowest priority to fill the gaps. That makes just under twelve minutes, with no slack.

Those sixteen cores are half idle, and lending them out is tempting. Beside builds at idle priority 96 runs of scenarios missed only their known guards. But when I ran the scenarios and a compiler on
the same five cores at equal priority, two of 46 broke promise 5. They stay reserved.

## The first whole run

From a fresh clone with an empty compiler cache, on 32 idle cores, it took 905 s and not the 12 minutes that were calculated. The builds took 350 s and `make test` 555 s:
71 for unit tests, 283 end to end and 192 for scenarios. Lint, ASan and TSan ran beside those and ended sooner. The builds had grown meanwhile, to about 68 core-minutes each for release and ASan.

## The compiler cache gave old pages

On a machine whose cache came from an earlier commit, seven tests of the watch page, the status page and the references failed. They passed everywhere else.
Pages, scenarios and BPF programs were built in by `.incbin` in a generated source file. That file stays the same when a page changes, and ccache's depend mode never looks into it, so the program got the earlier commit's pages.
Ninja did run the compiler again, which had made me sure that the dependency was right. Now the assembler is run directly (`cmake/embed.cmake`).
A hash of each file in the source would also do, but needs a new configuration at each edit.

## Reserved cores were not quiet

`halve-edge-processor` lowered its site and `share-masters` refused a viewer, though nothing else ran on their sixteen cores. Both scenarios assume edges with room.
The first two waves lagged by 3 to 23 s while ASan and a whole lint had the other sixteen, and the last by 0.2 to 3 s, as those ended. Alone on the same sixteen, the first wave used 11.5 of them, and its first two scenarios lagged by 0.7 s.
So busy cores slow their neighbours, presumably as threads of one physical core, and that was more than the slack. `make test` now runs last and alone, on all cores. No scenario changed. It costs the aim of twelve minutes.

## ThreadSanitizer's stage failed by chance

It failed in a run of CI whose output we had only the end of, so the test is not known. `.ci/run` now repeats each failure at its end.
The stage then failed in one of three runs on a busy machine. Its real-time tests failed in all of six runs with 24 at once on eight busy cores, with no report of a race. There were three causes.

| Test | Why it was wrong | Now |
|---|---|---|
| `EdgeSending.DeliversEveryByte` | It looked for over 64 KiB unsent in the kernel. A thread that waits 100 ms for a core finds that all has left | Each reply must have a write of over 128 KiB, which no wait can hide, and the queue must be seen in one of the four. A second reader (a model) found the write alone slightly weaker. The pacing that it guards against wrote 64 KiB at a time, and today's smallest first write was 202 KiB |
| Three of `Newcomers` | A hundred sanitized handshakes took longer than the server's 10 s for one, which these tests are not about | The fixture lifts that limit. The test of the limit sets its own |
| `Meter.MissesNothingOfALoadOfKnownCost` | Its load worked for 2 ms and slept for 2, so it took under a tenth of the time if it woke late | The load works for as long as it has slept. The test is unchanged |

Five stages also ran side by side, each with a job for every core. The two with real-time tests now take turns, and those that only compute give way to them.
