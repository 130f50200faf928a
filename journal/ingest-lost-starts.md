# Starts that a fault has lost

The inference that this describes was deleted: see [what replaced it](ingest-no-inference.md).

In a crash loop with no new number, the network can lose or hold up a start's first requests. That breaks [the contract](ingest-contract.md) through no fault of the encoder.
Of 807 such broadcasts, [27 were listed wrongly and 9 had an untrue reply](ingest-identity.md#cutting-off-what-is-read-back).
**The wrong guess was that most of them had innocent twins. Once traced, all but three could be told.** [Two more blocks](#the-next-two-blocks) were traced later.

## Causes

|              | Cause                                                                                                                                                                                      | Now                                                                                                                                                                                             |
| ------------ | ------------------------------------------------------------------------------------------------------------------------------------------------------------------------------------------ | ----------------------------------------------------------------------------------------------------------------------------------------------------------------------------------------------- |
| Order        | A backlog was put in order only if the network had held it, and only from the last playlist of a known run. A frozen origin's, a first run's and a numbered run's were taken as they came. | A fact says when its origin got to it. One doubtful playlist opens a backlog, and all that were held with it go in the order of their sending.                                                  |
| Age          | A segment counted as recent because its last byte came late.                                                                                                                               | The beginning of its upload counts, for every entry. A copy is as old as the others.                                                                                                            |
| Sign         | Pauses, numbers and discontinuities kept the benefit of the doubt after a restart had shown in another rendition.                                                                          | A label keeps the time of its last _sign of a restart_: another content under one of the run's names, or a playlist that is empty or begins again. That ends the benefit until the run goes on. |
| Early        | An init segment or key from before the run's media was taken at once.                                                                                                                      | It waits 0.5 s for a better one. It is refused if another rendition's that came with it has been replaced, and so is an init segment that was begun long before.                                |
| Wording      | "Too late" was said of a name that two processes had used.                                                                                                                                 | The reply says that it may be another's, with the remedy.                                                                                                                                       |
| Slow origins | The time that an origin took over a first segment was excused only if the playlist came the same way.                                                                                      | It is also excused for a packager that has had to retry the file, which then changes origins. And such retries show that a rendition which joins late is the run's.                             |

## Each finding

Seeds of three digits with a plus are from 24,000,000. The naming is `reused_names` unless one is given. "Fixed" means listed rightly, or refused with a clause and a remedy. `tests/packager/lost_starts_test.cc` replays them by cause.

| Seeds                                                                                                                          | Fate                                                                                                                                                                                    |
| ------------------------------------------------------------------------------------------------------------------------------ | --------------------------------------------------------------------------------------------------------------------------------------------------------------------------------------- |
| `outage` 42, 21000082, +004, +135; `stall` +148, +191; `new_names/stall` +113, +191; `fixed_number/outage` 34                  | Fixed: order                                                                                                                                                                            |
| `stall` 100, 21000014, +195; `takeovers` 94; `late_close` +089; `bad_link` +085                                                | Fixed: age                                                                                                                                                                              |
| `stall` 21; `frozen` +097; `storm` 56, 69; `fixed_number/outage` 11; `fixed_number/stall` 21; `fixed_number/bad_link` +079     | Fixed: sign                                                                                                                                                                             |
| `bad_link` +076, +109; `stall` +076; `late_close` 57, 95, +125; `outage` +146; `takeovers` +149; `storm` 22                    | Fixed: early                                                                                                                                                                            |
| `proxy` 42, +059; `late_close` +025                                                                                            | Fixed: wording                                                                                                                                                                          |
| `proxy` 62                                                                                                                     | Fixed: behind a proxy, a dead run's bytes are not listed again for 30 s                                                                                                                 |
| `simulate --unnamed --seed 1000298`                                                                                            | Fixed: slow origins                                                                                                                                                                     |
| `frozen` +161 and `outage` +012, with new names too; `outage` +105; `stall` +007; `proxy` +102, +119; `fixed_number/outage` 22 | Fixed with the ties of playlists to runs, in `binder/ties.h`                                                                                                                            |
| `storm` +116, in all three namings; `fixed_number/storm` +188                                                                  | Fixed in the walker: long subtitles went to the last restart's period                                                                                                                   |
| `storm` +143, with a fixed number too                                                                                          | The listing was right. The oracle mistook one of two segments with equal bytes.                                                                                                         |
| `storm` +129, with a fixed number too; `fixed_number/storm` +194                                                               | Proved, `replacement-never-came`: a restart read its playlists back, and its key or init segment reached no origin. One process that keeps that file at a discontinuity sends the same. |
| `fixed_number/storm` 22                                                                                                        | Proved, `restart-unseen`: only init segments and a key came of the first process, and the next lost an init segment.                                                                    |
| `fixed_number/storm` 6                                                                                                         | Proved, `restart-unseen`: the same bytes under the same number, as from a retry.                                                                                                        |
| `fixed_number/frozen` +200                                                                                                     | Proved, `restart-unseen`: the successor's first segment came within the 2.5 s that clause 6 gives the run's own.                                                                        |

`binder/lost_starts_test.cc` has the twins that were missing.

## Results

Each cell is before and after. The ties, and the fixes of the walker and the oracle, came in between.

| Broadcasts                                           | Wrong  | Untrue | Segments lost |
| ---------------------------------------------------- | ------ | ------ | ------------- |
| The 807, and 32 with new names behind a hidden proxy | 27, 3  | 9, 0   | 64, 48        |
| The same, after the first commit alone (13120d9)     | 27, 17 | 9, 4   | 64, 41        |
| 200 with the same names behind a proxy               | 2, 0   | 1, 0   | 3,650, 3,636  |
| Fresh, contract broken                               | 7, 3   | 2, 0   | 15, 11        |
| Fresh, contract kept                                 | 2, 0   | 3, 0   | 24, 12        |
| Fresh, numbered or pushed                            | 0, 0   | 0, 0   | 0, 0          |

The fresh seeds are 100 from 29,000,001 in seven settings: 1,400 broadcasts with no number, and as many with one. They ran before the walker's fix.

## What failed

| Tried                                                                               | Result                                                                                                       |
| ----------------------------------------------------------------------------------- | ------------------------------------------------------------------------------------------------------------ |
| Order the backlog, and nothing else.                                                | Replayed quickly, a dead process seemed alive, and its successor's renditions joined it. The ties mend that. |
| Let any other content under a name be a sign.                                       | A restart gives one with each segment, so its own next pause became a start.                                 |
| Hold every doubtful playlist for 250 ms after an outage.                            | Those of a packager that was catching up came out in any order.                                              |
| Hold a lagging rendition's playlists, though the run was alive when they were sent. | The wait cost it a segment.                                                                                  |
| Prefer any init segment that comes within 0.5 s to an early one.                    | A process that started slowly got its successor's.                                                           |
| Let a dead process's key condemn an init segment.                                   | A quick restart was refused, or waited for its next segment.                                                 |

## Under one fixed number

The same block had 293 more such broadcasts, whose encoder keeps one number in its URL. **The cause was that the number vouched for too much**: for files of any age, and even after two processes had been seen to use it.
Of the 293, 14 were wrong and 5 had an untrue reply. Now 4 are wrong and 1 untrue. Of 200 behind a proxy, 1 was wrong, and none is.
A twin here must be a properly numbered broadcast, which may pause, retry, and upload early. `binder/fixed_number_test.cc` has them.

| Seeds                                                                            | Fate                                                                                                                                        |
| -------------------------------------------------------------------------------- | ------------------------------------------------------------------------------------------------------------------------------------------- |
| `outage` +044, +122; `stall` +170; `takeovers` +012; `proxy` +135; `frozen` +200 | Fixed: a file that breaks clause 6, on a connection that a restart can have opened, waits until its own rendition goes on.                  |
| `bad_link` +076; `stall` +076; `origin_restart` +143                             | Fixed: a second content under any name ends the number's trust, and for good if it came before the first segment was over.                  |
| `stall` +085                                                                     | Fixed: so does a playlist that contradicts the run.                                                                                         |
| `stall` +139, +184                                                               | Fixed: a number that is known to be reused excuses neither a long pause nor a late key. A late admission excuses only the wait for a reply. |
| `outage` +146                                                                    | Refused, by clause 4: the second key was sent 7 ms after the first playlist, so it may be for either segment.                               |
| `late_close` +016                                                                | Proved, `restart-unseen`: only an init segment came of the dead process. One that waits for its input sends the same.                       |
| `takeovers` +149                                                                 | The same: only one rendition's first files came. So they do from one process that then stalls.                                              |
| `origin_restart` +095                                                            | The same: the restart lost its first four segments, and looks like a pause that lost two.                                                   |
| `outage` +016                                                                    | The same: the restart sent only what the dead process had lost, and playlists again. So do retries.                                         |

| Tried                                                              | Result                                                                                                                            |
| ------------------------------------------------------------------ | --------------------------------------------------------------------------------------------------------------------------------- |
| Look for a replaced file only in the run's other renditions.       | Their playlists came 2 ms too late. The label keeps the first rewrite now.                                                        |
| Hold back every late file.                                         | One on a dead process's connection went to its successor (`late_close` +071).                                                     |
| Take any rewrite before the first playlist for proof of a restart. | One process rotates its key, and its first playlist may be a lagging copy's. So the older contents still count against the newer. |
| Count only rewrites at one origin.                                 | A packager that changes origins was wrong again.                                                                                  |

A trace that `--explain` has stripped of features can have a twin that the whole broadcast lacks. That was so of `stall` +076 and `origin_restart` +143, so the proofs rest on whole traces.

## The next two blocks

The blocks from 25,000,001 and 26,000,001 were then traced whole, in every setting but the hidden proxy. With the first block, 56 broadcasts were wrong or had an untrue reply. 26 are fixed, and the other 30 have twins.
Seeds are shortened here: 25/069 is 25,000,069. An F means that only the fixed number was wrong.

| Seeds                                                         | Fate                                                                                                                                                                                                 |
| ------------------------------------------------------------- | ---------------------------------------------------------------------------------------------------------------------------------------------------------------------------------------------------- |
| F: `bad_link` 25/069, 26/127; `stall` 25/086; `outage` 25/180 | Fixed: a number let an init segment be 0.5 s behind any playlist, so a quick restart's went to entries that had long waited. Now only the first playlist counts, and none after a sign of a restart. |
| `stall` 26/121; `takeovers` 26/041                            | Fixed: a dead process's playlist condemns the files sent with it, also if its claim has been dropped.                                                                                                |
| `late_close` 25/133, with no number                           | Fixed: an init segment that was begun long before the other renditions', and held up, is as old as its beginning.                                                                                    |
| `proxy` 26/008, 26/077; F: 25/142, 26/006, 26/142             | Fixed: what a proxy delivers late shows no process alive.                                                                                                                                            |
| `proxy` 25/123; F: 25/133, 26/123                             | Refused, by clause 3: behind a proxy, an init segment with two contents, or an early one after a sign of a restart.                                                                                  |
| `proxy` 25/098; F: `stall` 26/023                             | Fixed: the reply is true of either process that may have sent the playlist.                                                                                                                          |
| `storm` 26/162, in all three namings                          | Fixed in the walker: a restart's discontinuity takes the place of one that never got its segment, if its date says so.                                                                               |
| F: `outage` and `late_close` 25/133; `stall` 26/036           | Proved, `restart-unseen`: an early init segment under a number.                                                                                                                                      |
| `bad_link` 26/125                                             | The same, as a first segment that took 3.4 s. Its innocent twin used to get the successor's init segment, which is fixed.                                                                            |
| `bad_link` 25/120                                             | The same, as an init segment whose upload stays open until the first segment.                                                                                                                        |
| `stall` 25/133                                                | The same, as a `SAMPLE-AES` key that is uploaded beforehand.                                                                                                                                         |
| F: `storm` 26/171                                             | The same, as an init segment within the 2.5 s of clause 6.                                                                                                                                           |
| F: `proxy` 26/121, 26/166                                     | The same, as a stall between a first segment and its playlist.                                                                                                                                       |
| `outage` 25/198; F: 25/099                                    | The same, as one process that goes on after the outage.                                                                                                                                              |
| F: `frozen` 25/133                                            | The same, as a rendition that comes back at the number that its clock gives.                                                                                                                         |
| F: `bad_link` 25/162                                          | The same, as playlists that are retried. The listing is right.                                                                                                                                       |
| `storm` 25/065, 26/115, 26/137, 26/184                        | Proved, `replacement-never-came`: a restart read its playlists back, and its init segment reached no origin.                                                                                         |

The twins are in `binder/lost_starts_test.cc`, `fixed_number_test.cc` and `unnamed_test.cc`. They show the kind, and do not replay each seed's requests.

| Tried                                                                        | Result                                                                                  |
| ---------------------------------------------------------------------------- | --------------------------------------------------------------------------------------- |
| Withhold 200 after any sign of a restart.                                    | Uploads that are only sent once more are such a sign. It now takes a rewritten segment. |
| Look for the untrue 202 of `proxy` 25/098 in the reply to a placed playlist. | It came from the binder, which answers a joining rendition before it has a run.         |

## What is left

A receiver could tell these. They [have since been mended](ingest-ties.md#the-next-two-blocks).

| Seeds                                       | Cause                                                                                                      |
| ------------------------------------------- | ---------------------------------------------------------------------------------------------------------- |
| `reused_names/stall` 29000021               | The restart lost all of its first playlists, and its second went on where a stall had left the dead run's. |
| `fixed_number/late_close` +143              | A dead process's playlist, sent 7 s before the number's first run began, gets 200. The listing is right.   |
| `storm` 29000074, with new and reused names | Renditions of two short lives are listed side by side. Not traced further.                                 |

While a playlist is held in doubt, replies to other renditions that should take 0.5 s were seen to take 1.3 s. The likely cause is that `Outbox::note_wait` counts the hold as time that the cluster lost.
