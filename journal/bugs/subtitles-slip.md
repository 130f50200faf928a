# Late subtitles overlapped their gaps by more than is allowed

**Found by** `simulate_ingest`, in `rare_cues` 82000933.

**How it showed.** Subtitles were 30 s late, and got gaps. After those, the playlist's lengths added up to just over 0.2 s too much.

**Cause.** A late segment may overlap gaps by 0.2 s, as cuts differ by a few frames. That was measured from the last gap's place. But a gap takes its start from another track, here 0.01 s early, and players add up lengths.

**Fix.** The overlap is measured from the sum of the gaps' lengths.

**A wrong guess.** The limit itself was first thought too wide. A narrower one would leave out more cues.

**Test.** That seed, in `BroadcastsThatWentWrong.HaveNoFinding`.

**Cost.** A late segment that is that near the limit is refused, like those before it.
