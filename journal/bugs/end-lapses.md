# `end` lapsed against an unnamed encoder that had never restarted

**Found by:** a tester of the operator's tools.

**How it showed.** After `tidewave end` the same process went on sending, and later opened a new event. It took uneven segments or a ring of names, and a pause or a late discontinuity.
Stock ffmpeg with segments of 3, 1.5 and 1.5 s did so after a pause of 30 s. With a ring, the new event could be out of order.

**Cause.** The pause or discontinuity begins a new derived run, and `is_barred` worked out afresh each time whether that might be the barred process. The answer changed with time:

- It allowed for segments as long as the playlist's longest, so a packager with shorter ones soon seemed too fast for one process.
- A ring's next turn is other bytes under a name, which passed for proof of a restart. The cells that had waited meanwhile were then published.
- A barred run that was not the last on air was forgotten after an hour, and the bar with it.

The opposite happened too. A backup that had restarted and stood by was barred again after 10 minutes, when the proof of its restart was forgotten, and did not take over.

**Fix.** `goes_on_from_a_barred_run` judges a run's first playlist once, and the bar is stored. That playlist has two segments or more, and its numbers go on from a barred run's, no faster than its
shortest segment allows. Proof of a restart still counts, unless the names go round. Proof against such a run may come from the names of the runs before it.
A barred run whose source has restarted is forgotten no later than the proof.

| Tried or weighed | Why not |
|---|---|
| Go on from any barred run that no later one has replaced on air | A restarted backup with a ring was barred for good at its next late discontinuity. Any later run that is not barred now counts |
| Store the bar at every first playlist that shows no restart (not built) | A restart's playlist may overtake the segment that proves it |
| Mend the two tests, and store nothing (not built) | The first barred run would have to be kept, and its pace hold, for as long as the process lives |

**Figures.** Real processes. The first two figures under "Before" are the tester's, from more or other seeds of the same scripts.

| Broadcasts | Before | After |
|---|---|---|
| Scripted, with uneven lengths or a ring, and a late discontinuity: back on air | 32 of 32 | 0 of 16 |
| A random mix with stalls and outages: back on air | 12 of 210 | 0 of 210 |
| An uneven ring that stalls after the end: on air before `allow` | 31 of 40 | 0 of 40 |
| ffmpeg in TS and fMP4 with five sets of options, paused for 30 s: back on air | 6 of 20 | 0 of 20 |
| The same, then restarted: a new event begins | | 20 of 20 |

The tester saw the wrong order in 25 of 120, each in an event that had opened by itself. We did not see it again in 120 without the fix, and did not trace it. With the fix no such event opens.

**Tests.** `Bars.AnEndHoldsThrough*`, `AnEndOutlasts*`, `ARestartStillBegins*`, `AllowLets*` and `RestartedBackup.TakesOverAfterItHasStoodByForLong` failed before.

**Cost.** After an end, a restart with a ring of names needs `tidewave allow` if the first playlist that comes has several segments, and numbers that the last process could have reached.

## What is left

`end-and-one-segment-playlists`: a first playlist of one segment is still judged afresh each time, as nearly every restart begins with one. No fix was tried.
