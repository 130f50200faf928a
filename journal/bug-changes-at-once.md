# A rendition that joined, came back or lagged as the source changed lost segments, or its ladder

**Found by:** a developer, in sweeps of simulated broadcasts.

**How it showed.** With all features mixed, 21 of 2,000 fresh varied broadcasts were wrong. One of 20,016 others lost its first video segment to audio that began late.

**Causes and fixes.** Five roots gave most of them.

| Root | Fix |
|---|---|
| A dated variant was judged by rows that were not of its time: those of a run that had since left the air, or was giving way. It got a family of its own, and nothing merges families. | It leaves only when a row for its own time does not fit. Until then it takes its numbers from its siblings' cells, or from the end of the last row (`renumbering.cc`). |
| Gaps were overdue for the oldest time that a family lacked, and were then listed up to the newest. | Each gap waits 2.5 s from when another family had its own time. |
| A segment was dropped if gaps covered half of it, though it came in time, or if it lay before a run's first. | It is listed if any of it is new, or if the run has only just begun. |
| Two languages shared rows, so one that lagged had to lose a segment when the other joined ahead of it. | The one that is ahead leaves the family. |
| After a split, audio or subtitles kept the positions that other tracks had passed in other runs. | Their own times decide. |

| Rarer | Fix |
|---|---|
| At a takeover, a rendition that was behind its row got a gap at once, though its source lived. | It gets its usual wait. |
| Two lost uploads in a row held long subtitles up for 20 s, as the playlist kept coming. | A listed segment that is missing waits 2.5 s, as in the video's family. |
| A date that was half a long segment after the run's start passed for the start. | Half of the shorter segment is allowed. |
| Gaps had the usual length, so a rendition that is cut like uneven video came back out of place. | They take the video's lengths, if its last row did. |
| An ad marker came with a stand-in, and again with the variant's next segment. | A stand-in takes the place of the markers that were kept for it. |
| A dead variant waited at a gap as its event ended, so viewers who were lowered to it missed the last segment. | It goes on to the stand-in. |
| A run whose audio was all gaps counted as silent before its first video, and the event ended. | A declared gap shows life. |
| Four long gaps came at once and outlasted a 20 s window, so the first was never listed. | In format 4 the playlist reaches back to it once. |

**Left.** On the last code, 4 of 8,000 fresh broadcasts with all features were wrong, and none of 4,200 in the nine other settings. Two of the four lost a subtitle, one had a variant apart, and one a discontinuity
too many. They were not traced. In earlier sweeps such a discontinuity came from a source that was taken for silent, left the air and came back. The oracle excuses that only after an operator's switch.

**Tried.** A family for every audio and subtitle rendition from the start would remove the fourth root whole. It was not built: players that are known to work get equal numbers today.
Listing a late segment with a shorter `EXTINF` would keep the sum of lengths right, but playlists keep the packager's lengths.

**Tests.** `RareVariedBroadcasts.*` and `HeldGaps.*`.

**Cost.** A segment that overlaps gaps puts its rendition ahead in the playlist by that much, until the next change of run. At a takeover, a rendition that lags holds its own playlist up for as long as it lags.
