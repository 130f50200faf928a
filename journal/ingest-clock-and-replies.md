# A clock for uploads, and replies that are proved

This follows [ingest by runs and rows](ingest-runs.md). Seeds 201 and 209 of the outside check each lost an acknowledged segment of an unnamed
packager, and no sweep of the rough packager had shown anything like it.

## The cause: uploads were dated on a clock that stands still

A derived run rests on one fact: a live packager is as old as the media that it lists. We dated uploads on the stream clock, which stops while no two
origins are in touch. In seed 209, 9 s passed between one process's last playlist and another's first, about 6 of them in an outage. The two were taken for one
run: the new playlist got 200 for the old segment, and the new segment was lost. The rough packager's rig had a perfect clock, so it could not find this. Two earlier
rules had treated single cases of it.

| Option | Why not, or why |
|---|---|
| Let the stream clock run on | It stands still so that an outage expires no segment and is not taken for a packager's silence. |
| Convert the start of each span at the gateway too | An origin that has just restarted knows nothing of the time before, and would split a healthy run. |
| Wall clocks | They may say anything. |
| **A second clock that never stops** | Origins take each other's highest count. After all were down, each one's own wall clock gives the outage's length. Deadlines stay on the stream clock. |

The first three were only reasoned about. The rig now has the setting `outage`, in which its stream clock stops.

The true clock made seed 209 fail in a new way, three times of three. A dead client's kernel sent a playlist again 7 s late, on a kept connection that still looked
open, so it counted as a sign of life. We take it that the close follows only when the data is acknowledged. An overdue playlist of a derived run now waits 250 ms for it.

## A 200 needs proof

The oracle judged a reply only for files that had come. Once it also demanded that a 200 means "all published", 2 to 7% of derived broadcasts with network faults
failed, and 4 of 300 named ones with outages. The reply had given 200 for a name that nobody had uploaded, and for one that only an earlier run had. It now needs
published bytes that came while the playlist's sender is known to have been alive, and is 202 otherwise. The price is a 202 for a window's length after a long pause.

## The other departures from the model

| Cause | Effect | Change |
|---|---|---|
| A span was half a segment short, also for finding its run | Each retry of a first playlist began a run, and was held anew: no segment for 20 s | It is 100 ms short |
| Such a run was patched up in the reply | Its segments could be lost | The sorter merges it into the run that goes on |
| A discontinuity that a run had passed unseen did not contradict it | With `append_list`, renditions out of step. This was most of the wrong broadcasts when no origin could be reached | The model's rule is back |
| A diverged copy stayed another source until it brought a later run's bytes | After a restart both could be refused for good. 0.5% of segments were unlisted, and now 0.007% | It rejoins when its process ends |
| Published bytes could be listed again from the same upload | Segments listed twice, in 6 of 180,000 broadcasts | Only from an upload begun afterwards, by a route that had brought and listed them |
| A file from outside a run's life counted unless it was held up | A dead process's, or the next one's, was listed | It counts if a packager that waits for replies explains it |
| A row made by subtitles started every rendition's 2.5 s | Shaka Packager, reading files on a busy machine, got 409 and quit | The time runs from when a variant has the row |

We switched off 17 of the sorter's and the reply's rules, one at a time. Six were needed by a unit test, and most others changed nothing in 4,500 broadcasts. We deleted
three. The rest were kept, as so few broadcasts cannot show a rate of 1 in 10,000. So the sorter is no smaller than it was.

Wrong guesses: that a file sent before its run's media began is never that run's, to within 50 ms (a playlist that waits behind a long body lost a segment in 1 of
7,000 plain restarts); and that files could wait for the close as playlists do (another origin then answered for a file that it did not know of).

## Figures

100,000 broadcasts each, on seeds that no rule was tuned on: derived from 70,000,000, named from 40,000,000. The named ones ran before the last changes to derived runs.

| Setting | Named: wrong | Derived: wrong | The model | Twins | The model | Unlisted | The model |
|---|---|---|---|---|---|---|---|
| Restarts only | 0 | 4, all lost or refused segments | 9 | 0 | 0 | under 0.001% | under 0.001% |
| A frozen origin | 0 | 8 | 0 | 162 | 162 | 0.03% | 0.20% |
| A bad link | 0 | 27 | 8 | 533 | 504 | 0.03% | 0.26% |
| No origin can be reached | 0 | 12 | 7 | 1,189 | 1,102 | 0.04% | 0.16% |
| All origins fail | 0 | 10 | | 1,128 | | 0.07% | |
| Main and backup | 0 | 5 | 3 | 140 | 135 | | |
| A diverged copy | 2 | 93 | 241 | 11 | 1 | 0.007% | 0.36% |
| A bad link behind a proxy | 0 | | | | | | |

No segment was listed twice. Two diverged copies got 202 where 409 was due (seeds 70009305 and 70019945, not traced). Earlier sweeps had a few untrue 200s where a
restart looks exactly like a pause, such as seed 50013949 with no origin reachable, and those remain possible.

The model is still missed under faults. We list far more of the segments, and are wrong more often. Half of those cases are another run's init segment. In some the proof came after
the cell had a row and before it was published, which our oracle counts and the model's does not. Most other traced cases come from using a file outside its run's life, which
the model never does, and which packagers that pause or wait for replies need.
