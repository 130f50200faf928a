# Renditions that join beside a backup or a restart lost segments, or their ladder

**Found by:** a developer (a model), in sweeps of simulated broadcasts.

**How it showed.** Each setting of the varied broadcasts has a few features. With all of them at once, 16 broadcasts of 300 were wrong.

**Causes and fixes.** Most came from one root: a track was lined up with the run that first brought it, and only against that run's rows.

| Fault | Fix |
|---|---|
| The backup brought an undated variant first. The main's was then taken to lag behind rows that the track had passed, and got 409. | The track goes back. If those rows are gone, its numbers are its own. |
| A dated variant joined a standby, which has no rows to renumber it by, and left its ladder at the takeover. | It is renumbered by its siblings' cells. |
| It joined with a short segment, just before its siblings listed that. | It waits for their row. |
| A restart added a variant, whose first playlist came before its siblings'. It got a family of its own. | It begins in its ladder's. |
| A variant came back with one short segment, and was taken for a run that is cut otherwise. All got a discontinuity. | Only a feed that has published nothing can be that. |
| A standby had been on air, and then got subtitles of another length. They kept the video's position, and were all refused. | The leaver starts from its own first cell. |
| A standby's first subtitles made the family, which had gone past an ad when those of the run on air came. | A family with no rows goes back to the run's first period. |
| A doubted variant's tag came while its ladder was held up, and gave the ladder a second discontinuity. | It leaves the family first. |
| A standby's first audio was dropped before its first video had shown how much to keep. | Nothing is dropped in a run's first 10 s. |
| A lagging variant was replaced before a long segment could have come. | It is given the row's length. |
| A language came back ahead of one that lags, which lost a segment to the filler. | The hole waits for the one that lags. |
| One undated variant of a named run began again alone, as a second reader found with ffmpeg. The others were taken to be ten segments ahead of it, and got 20 s of gaps and false 409s. | A rendition that counts on has its own numbers in the new run, from its next segment. |
| A late variant that is cut otherwise began at number 0. | It begins at its ladder's number. |
| In 3 of 2,000 rough broadcasts with a backup, a variant whose first playlist was held up beside a takeover left its ladder. | In a run's first 15 s it stays. A standby's variants part only if their lengths differ. |
| A backup took over with its first audio, before its first video had come. That longer segment then began with no sound. | In its first 10 s, a backup waits for a variant. |
| Undated audio joined just after an ad, and its number happened to be the video's from just before. It got a discontinuity of its own. | The packager's count of discontinuities keeps it out of that family. |

**Tests.** `RareBroadcasts.KeepALadderTogether*`, `Joiners.*`, `RestartedVariant.*`, `Alignment.*` and `RareVariedBroadcasts.*`. Each failed without its fix.

**Cost.** The language that comes back waits for as long as the other lags. A standby holds up to 10 s more at its start.

**Left.** See [bugs/changes-at-once.md](changes-at-once.md).
