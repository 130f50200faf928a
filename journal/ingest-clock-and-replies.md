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

## Another run's init segment

At this point 100,000 broadcasts from seed 70,000,000 had 8 wrong with a frozen origin, 27 on a bad link, 12 with no origin reachable, 10 with outages and 5 with a backup.
Of those 62, 34 had another run's init segment. We guessed that our choice of init segment was looser than the model's rule. It was nearly the same. Printing the fence by which the oracle
convicted each one showed that the proof had come, and that we had not used it:

| Cause | Change |
|---|---|
| The proof came after a row was made, while the only rendition with that segment still waited at an earlier row | For a run's first 30 s, a row that rests on the run before's init segment is made only when it can be published |
| A playlist that went back counted only if the two came in order | A feed keeps its first playlist as well as its last |
| The proof was a segment sent after the run's last playlist | Against the run before's init segment, it counts for a segment and a half longer |
| The run before had used the init segment, so older fences were ignored | They count if that run had inherited it too |
| Three copies make nine fences a name, which pushed the others out of the 96 that are kept | Copies are forgotten first |

Holding back a period's first row too was a mistake. A period could then end with no row of its own, which is a gap in every rendition: 5 of 40,000 broadcasts with no origin reachable had one.

Three smaller changes came with it. A file that came as an earlier run went silent is no longer taken for a slate. A file that replaced the run before's own is no longer taken for that run's,
which had given a diverged copy 202. And a file from before a proved restart earns no 200, even if the restart was at first taken for a pause.

Fresh seeds also found a loss with named runs (111501649). A late run waited for a missing segment, ahead of the next run, whose end marker came due meanwhile. The end now waits for that run's turn.
That applies to named runs only: there was no time to measure it for derived ones.

## Figures

100,000 broadcasts each, on seeds that no rule was tuned on, in four blocks of 25,000. Derived: from 111,500,000, 111,600,000, 120,700,000 and 120,800,000. Named: 20,000,000 above those.

| Setting | Named: wrong | Derived: wrong | The model | Twins | The model | Unlisted | The model |
|---|---|---|---|---|---|---|---|
| Restarts only | 0 | 9, all lost or refused segments | 9 | 0 | 0 | under 0.001% | under 0.001% |
| A frozen origin | 0 | 4 | 0 | 174 | 162 | 0.03% | 0.20% |
| A bad link | 0 | 5 | 8 | 526 | 504 | 0.03% | 0.26% |
| No origin can be reached | 0 | 11 | 7 | 1,169 | 1,102 | 0.04% | 0.16% |
| All origins fail | 0 | 4 | | 1,092 | | 0.07% | |
| Main and backup | 0 | 2 | 3 | 169 | 135 | | |
| A diverged copy | 4 | 67 | 241 | 12 | 1 | 0.009% | 0.36% |
| A bad link behind a proxy | 0 | | | | | | |

The 9 with restarts only were 4 on the earlier seeds. That is chance: all 9 fail without these changes too.

No segment was listed twice. One broadcast with no origin reachable had an untrue 200 (seed 120710019). In the diverged setting the oracle used to judge no 200 whose file had not come, and now spares only
the diverged copy's own. So it finds an untrue 200 in 9 derived broadcasts there, 8 of them also misaligned, and in 2 named ones (140716679, 140802928). None of these was traced. The other 2 named ones are out of order.

The model is still missed with a frozen origin and with no origin reachable. Of the 26 wrong broadcasts under network faults, 6 have a wrong init segment, and the rest are of many kinds. Most that we traced come from using
a file outside its run's life, which the model never does, and which packagers that pause or wait for replies need.
