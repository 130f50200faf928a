# A discontinuity that was 50 ms late broke an unnamed run in two

**Found by:** a tester of the fixes to ingest (the proxy), and a tester of the operator's tools (the init segment).

**How it showed.** One healthy process, with an ad or a new init segment.

- An init segment that was replaced some time before the discontinuity was ignored. Every later segment was listed with the old one, and all replies were 200.
- Behind a proxy, the run was refused for 30 s.
- A packager that went back to the programme's init segment, or had just lost a playlist, got 412 for good.

**Cause.** A late discontinuity may be a restart that keeps its playlist, so it begins a new run. That run knew only the init segment that had been in force, and behind a proxy any new run was in doubt.

**Fix.**

- Such a run takes over all init segments and keys of the runs that it continues, and those sent since. If it is under a segment late, the segment before it need not have been listed.
- Behind a proxy it is in doubt only if the run before was. It leaves out just the numbers that a dead process had time to make, which is none if it is under a segment late.
- Behind a proxy a run outlasts lost playlists by the same proof as elsewhere, less the 30 s for which its last playlist may have been held.
- A new run's renditions took their numbering from the last run one by one, and could differ for good if one's first playlists were lost. They now follow the first, and behind a proxy always.

**Figures.** From two throwaway generators, with the same seeds before and after.

| Broadcasts | Wrong or incomplete before | After |
|---|---|---|
| 600 healthy ones behind a proxy, with ads up to 1.5 s late | 600 | 0 |
| 600 with no proxy, which add replaced init segments, rings, copies, a dead origin or a lost playlist | 215 | 70 |
| 300 rough ones whose restarts keep their playlist: no fault | 8 | 8 |
| The same, on a bad link | 30 | 29 |
| The same, behind a proxy that holds requests up | 30 | 3 |

Most of the 70 are [rings whose playlists overtake their segments](last-turn-of-a-ring.md), or the lost playlist below. The last three rows show that restarts which keep their playlist are still served badly
in crash loops. Of those that we read, a restart that lost its init segment got the old one, or renditions whose first playlists came from different processes were misaligned.

| Tried | Why not |
|---|---|
| No doubt at all behind a proxy | A dead process's segment was listed in 3 of the 300 |
| Let the run go on, if the discontinuity is under a segment late | The second row fell to 39, but quick restarts became one run, and the next two rose to 16 and 44 |

**Tests.** `Unnamed.AnInitSegmentMayChangeAt*`, `APlaylistMayBeLostJustBefore*`, `ARestartsRenditionsCountAlike*` and six of `BehindAProxy*`, which failed without the fix.

## What is left

`unnamed-late-discontinuity`: a segment that is first listed before a late discontinuity belongs to neither run. Only the second attempt above mended that.

`unnamed-crash-loops`: the last three rows above, and seed 610000263 of the rough proxy setting, which was wrong before these changes too. There a rendition that had nothing listed from the first process
begins with the last one's segment beside the first one's, and stays a number ahead. That has [since been fixed](unnamed-crash-loops.md).

`unnamed-gap-behind-proxy` has two twins:

- A discontinuity that is a segment late. A process makes one more segment, which the proxy holds, and dies. The next keeps the playlist, and loses its first segment.
- A young run that loses a window of playlists. The proxy has held all that came of a dead process, and the next one's first playlists are lost. A run that is older than any hold has no such twin.

The last check of the promises found one more, which 5c03064 has too. If an unnamed fMP4 run dies 0.3 s after a late discontinuity, each rendition's segment there gets a row of its own, so 2 s play twice: 15 of 15 runs. It was not traced, and has no test: our copies of the tester's requests, in virtual time and on real processes, did not show it.
