# Counted parts kept out the segments that they waited for

**Found by** an independent tester (a model), who checked [the fix that counts parts](parts-outgrow-the-buffer.md). It was in no release.
One origin took 16 low-latency channels with no fault, and had a `max_buffered` of less than one second of their uploads. It refused all but the first segments, for as long as the run lasted, and also those of a channel with priority.

**The cause.** Parts could take the whole buffer, with the quarter that is kept for priority. A channel's first parts, a backup's parts and those after a lost segment are all held for seconds.
So whole segments got 503, the next parts waited for those segments, and the buffer never emptied.

**The fix.** Open uploads are cut only while parts take less than a quarter of the buffer. That share is half with priority, and an eighth for a backup, whose parts would otherwise delay those on air.
Parts count against whole segments for half of the buffer at most. They no longer shrink priority's quarter, or a channel's half.

Main encoders' segments that got 503, in one run each of about 20 s, side by side on three shared cores:

| Load | Parts not counted | Counted | With this fix |
|---|---|---|---|
| 1 MiB, 1.4 MB/s | 0 of 512 | 496 of 512 | 0 of 512 |
| 1 MiB, and as much again from backups | 18 of 633 | 559 of 640 | 96 of 636 |
| 2 MiB, with backups | 30 of 626 | 334 of 640 | 23 of 633 |

The channel with priority was refused 5 to 56 times in the middle column, and never in the others.

**What failed.** With the quarter alone, refusals still went on once they had begun: a complete upload is always cut, and after one refusal those parts wait too. Hence the limit of half.

**Cost.** Parts beyond half of the buffer are not counted. A buffer that is too small for its load now costs low latency first.

**Tests.** `PartsOfOpenUploadsLeaveRoomForWholeSegmentsAndForPriority`, `HoweverManyPartsWaitAWholeSegmentGetsIn` and `ABackupsPartsLeaveRoomForThoseOnAir`.
