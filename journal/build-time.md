# A third of the build time

**The problem.** `make` took about 60 core-minutes, so a newcomer on two cores waited half an hour for `make run`. Three quarters of a typical file's time went to parsing and to templates.
[An earlier entry](ci.md#where-a-builds-time-goes) had kept batches for sanitized builds only, so that a missing include would still show.

## Options

From a review (by a model), with about 15% of noise:

| Option | By itself | Outcome |
|---|---|---|
| `tagged_fields()` as a template, so that only files that encode a struct build its tuple | 12% less on a sample of 12 files | Kept |
| That, with 16 files compiled as one | 20.7 core-minutes for both programs | Kept |
| That, with precompiled library headers | 28% less on the sample, for a file of 161 MB | Dropped |
| `-g0` | Nothing | Dropped |
| Leaving out the tools | 3 core-minutes | Dropped: `make run` needs them |

The commands are batched too, which needed names of their own for each file's `Arguments`. Batching the tests cost three more renames.

From a clean clone with no compiler cache, the programs then took 23.2 core-minutes, and the tests 30.0 more. That is one run, on a machine that other builds partly filled. The aims were 20 and 25.

## What it costs

- The largest batch takes 92 s, and 250 s under ASan, so more cores do not help below that.
- An edit of one file recompiles its batch. `-DCMAKE_UNITY_BUILD=OFF` builds file by file.
- A batch hides a missing include. clang-tidy still reads each file by itself, from the second build folder, `build-files`.
- A planted bug is an edited file that is linked ahead of the real one. In a batch its neighbours may have inlined the real one, so planted bugs are built in `build-files` too.
  Taking their twenty files out of the batches would have cost every user's build.

## The layering check

It used `GLOB` where the libraries use `GLOB_RECURSE`, and so skipped 524 of 907 files. It also ran only when CMake configured, which an edit does not cause. It is now a step of each library's build.
No file had broken the layers. The step was first a source of its library. CMake then made it wait for all libraries below, so only one compiled at a time. A load of 7 on 32 cores gave that away.

## The names

The same commit renamed what clashed or was private. `git log -- tools/rename-0.5.py` has a script that replays it on an older branch. Tags are numbers, so stored data is not affected.

| Before | Now |
|---|---|
| `ingest/binder`, `ingest/walker` | `ingest/resolve`, `ingest/sequencer` |
| `Feed` | `UploadedPlaylist` (resolve), `InputPlaylist` (sequencer), `LogPublisher` (caches) |
| `Entry` | `WaitingEntry` (resolve), `PlaylistEntry` (sequencer), `TimelineEntry` |
| `Mark` | `SegmentTimes` (sequencer), `FreshnessMark` (caches) |
| `cache::Replica`, `timeline::Period` | `CachedTimeline`, `DashPeriod` |
| `Fact`, `ingest::Verdict` | `IngestRequest`, `IngestResult` |
| patience, refuge, stranger | timeout, backup site, unauthenticated |

The review had proposed `LogFollower` for a cache's replica, but `Follower` is its neighbour. *Place* and *notes* stay for now: the first is in metrics and the manual.
