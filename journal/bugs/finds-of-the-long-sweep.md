# What the long sweep found with 2,000 seeds again

**Found by** `simulate_ingest`. A review (by a model) had shown that `long_ingest` was cut from 2,000 seeds of each setting to 500. It has them again. `BroadcastsThatWentWrong.HaveNoFinding` plays the seeds below.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| `push/uplink` 1000846 | A main took over with video that was 6 s old | A variant's first segment has no pace that could show a backlog | The audio beside it shows that |
| `hidden_proxy` 1001931 | An unreadable joiner was placed 11 s late | Its backlog paused for 1.53 s after two entries, and the wait was 1.5 s | After two entries at once, it waits a segment's length, up to 2 s |
| `bad_link` 82010016 | A short run lost its audio | That waited to join, and the next run's audio made the track first | The later run waits too, up to 2.5 s |
| `stall` 1000644 | Two variants were a number apart for good | One joined in the run before its sibling's first, and took that slot's number | It counts back |
| `stall` 1001636 | The same | It was numbered by a sibling two periods behind, without the period between | Those periods count |
| `joiners` 93000544 | Unreadable audio was placed 4 s late | Its segments of 1.92 s passed for the video's of 2 s, so its numbers counted | They do not if they put it over 2.5 s into the future |
| `ladders` 93001375 | A dropped variant got a gap at a switch | Its lender's playlist was 3 ms ahead of its file | It waits up to 2.5 s for that file |

**Tried, and taken back.** For 1001931, placing a joiner anew when more of its backlog came. Its tag had begun a period by then.

**The judge was wrong once.** In `all_at_once` 1001070 a backup came back on air with a gap that it had declared in its video. Its audio of that time was listed beside the gap, rightly.
The judge knew no time for a gap, and compared the audio with the video before, which it overlaps by 0.18 s. It now accepts just that: another run lies between, the encoder declared a gap for most of the audio's time, and the video begins that period with a gap of that length.

**Left then,** under `unreadable-media`, and [mended since](seeds-without-a-twin.md). In `all_at_once` 93000382 such audio returns beside uneven video, and its number puts it 0.4 s off, which its arrival cannot refute. Two tries did not mend that.
In `joiners` 93000839 undated subtitles join between two discontinuities, a period late. No fix was tried.

**Cost.** The waits in the table.

## Figures

Broadcasts that kept the contract, with 2,000 seeds of each setting. Both sweeps were stopped early.

| First seed | Code | Settings, of 54 | Broadcasts | Wrong | Untrue | Segments lost |
|---|---|---|---|---|---|---|
| 1,000,001 | Before the fixes for these seeds | 40 | 77,388 | 5, two of them the judge's mistake | 0 | 28 of 5.8 million |
| 93,000,001 | After those, and before its own | 27, all but one numbered | 53,550 | 4, of which two are left | 0 | 6 of 4.3 million |

Those four were wrong before any of these fixes too. The aim, 100,000 fresh broadcasts with no wrong listing, is not met, and no sweep has followed the last fixes.
