# A rendition that joined, came back or lagged as the source changed lost segments, or its ladder

**Found by:** a developer (a model), in sweeps of simulated broadcasts.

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

## The tail

Found by: the sweep of `Named/Varied.*`. After those fixes 21 of 30,000 fresh broadcasts with all features were wrong. These and the sweeps below leave out copies, reloads, keys and init segments, which makes them six times as fast.
Each was traced, and so were those of three more sweeps.

| Root | Fix |
|---|---|
| A source whose segments outgrew the event's target duration was taken for silent, so two healthy sources took turns | Its own target duration counts, up to 10 s and twice its longest segment. Three times came first, and a tester of that fix saw a takeover wait 6.8 s for a source of 2 s segments with a tag of 6 |
| So was one whose subtitles came sooner than its video, as they left the video's family | The first variant to publish a row sets the time for the next |
| Audio or subtitles that lost a segment added a discontinuity for all, if the video's next was long, was its first, or was waiting in an earlier period | They get a gap while the video may still come |
| A variant joined the family of audio that had the same cuts, and left its siblings | It leaves with its ladder, or for it |
| A dated joiner was judged by a row of audio, or of a later time | It waits for a row of its own time that a sibling has reached |
| A rendition that lagged did not count as coming just after it had lost a segment | It does until it has listed what the others have |
| At a switch, audio with cuts of its own got a gap at once, and held subtitles were dropped | Both are taken |
| Audio of 1.92 s beside video of 2 s stopped after one segment, and got the video's gaps | It leaves the family before its first gap |
| A run's short last segment was held back with gaps, which then outlasted a short window | It is listed once, like them |
| Positions were kept or given back wrongly after a split (three kinds), and a first upload that was lost showed no life | Mended each |

Three broadcasts were right, and the oracle wrong. It let video straddle a time in which its run was off the air, but not subtitles. And it missed that a backup had been on air with one declared gap.

One of these fixes let a split happen with no live event, which crashed in `RandomPackagers.*` before it landed. The split now needs an event.

## The oracle's two allowances

Each was taken out again, and 27,000 fresh broadcasts were played, 17,000 of them with only the features that matter here. One needed each allowance, and both are now expected failures of the strict oracle.

| Allowance | The broadcast | What passing would take |
|---|---|---|
| A segment may be listed after its run's time off the air, though the only video of its time is before that | 3 s of audio came after the run had left the air. Its end lies in the time after the return, where the video is a declared gap | Dropping that audio, which came in time, for a gap. Its earlier period was closed before it came |
| A run has left the air if a period of only gaps lies between two of its segments | An operator switched to a source that had only a declared gap, and that then died | Disobeying the order, or listing both sources for one time |

So neither is a fault that viewers would want mended. A third broadcast fails with the allowances too, as the first kind with nothing but gaps from the other source. No allowance was added for it.

## What is left

Sweeps of about 36,000 fresh broadcasts with all features, on several versions, met eight wrong ones. Two are fixed:

| Root | Fix |
|---|---|
| Subtitles that audio had parted from kept rows that they had not come to, and a segment of theirs filled one of another time | Those rows are taken back |
| An event ended between a backup's short first video and its long second | [Its tag counts](sound-keeps-the-air.md) |

The other six are expected failures, in `RareVariedBroadcasts.AreCarriedWholeInTheRarestCases`: three lose one segment of one rendition, two leave a variant apart from its ladder (one of them with such a loss), one is 0.58 s out of place, and one is listed after 5 s.
So are two from later sweeps, which failed before these fixes too: a stand-in lacks a date range, and subtitles that join are not listed. They were read but not traced, and no fix was tried, so one may well exist. The sweeps also showed [untrue refusals](refused-while-waiting.md), which the oracle had not looked for.

In the oldest expected failure a restart goes on air with its audio, and its first video is three times as long as the last run's. The backup takes over before that comes, so the audio gets gaps and two discontinuities.
Until then it sends what a restart does whose video is dead, and for that the takeover is right.

**Tried.** A family for every audio and subtitle rendition from the start would remove the fourth root whole. It was not built: players that are known to work get equal numbers today.
Listing a late segment with a shorter `EXTINF` would keep the sum of lengths right, but playlists keep the packager's lengths.

**Tests.** `RareVariedBroadcasts.*` and `HeldGaps.*`.

**Cost.** A segment that overlaps gaps puts its rendition ahead in the playlist by that much, until the next change of run. At a takeover, a rendition that lags holds its own playlist up for as long as it lags.
