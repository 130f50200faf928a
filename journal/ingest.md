# Making one stream from what packagers send

[Runs and rows](ingest-runs.md) has since replaced these rules.

**The problem.** A packager's names and numbers come back after a restart. The same stream reaches one, two or three
origins, and a copy can lag, diverge, or begin again from 0 beside good ones. ffmpeg reads no reply and retries nothing. A
playlist can overtake its segment, and can reach another origin. From all that, viewers need one sequence in which nothing is
listed twice, and a 2xx has to mean something.

## Where the state lives

| Option | Result |
|---|---|
| Each origin pairs playlists with segments in memory, and proposes finished segments | Reasoned only. One log entry a segment instead of two, but a segment's name is lost in a power cut, and its playlist may come to another origin. |
| Log the uploads, and let every origin run the rules | Reasoned only. Two releases would then have to decide alike, bug for bug. |
| **The proposer decides, and logs the public changes with the private notes that changed** | Chosen. Followers only store notes, so the rules can change between releases. |

Notes are whole rows by key: a channel, a track, a master, a file name. Nothing else is copied or written for a fact.
One fact a record, six renditions a channel, one run each, CPU time on a busy 32-core machine:

| Channels | Segments so far | `decide` | `apply` | Notes | Public entry | Snapshot |
|---|---|---|---|---|---|---|
| 1 | 30 | 23 µs | 4 µs | 345 B | 86 B | 42 KB |
| 1 | 700 | 32 µs | 6 µs | 355 B | 87 B | 566 KB, 7 ms |
| 51 | 330 | 24 µs | 5 µs | 358 B | 88 B | 22.5 MB, 328 ms |
| 510 | 30 | 27 µs | 8 µs | 350 B | 87 B | 22.2 MB, 212 ms |

The snapshot is the weak spot: it grows with channels times window, and is made on the origin's loop. A gateway turns a
playlist into a fact in 1.3 µs an entry (8 µs for 6 entries, 3.9 ms for 3,000), and passes on only its newer part.

## Restart, or a diverged copy?

Both are other bytes under old names. Nothing in the request tells them apart: only whether the old copy goes on.

| Option | Result |
|---|---|
| A fall in the sequence number is a restart | Reasoned only. A lagging copy and ffmpeg's `attempt_recovery` both do that. |
| Always wait for the old copy to fall silent | Reasoned only. Every restart would wait up to 3 s. |
| Wait only if another origin was heard from lately | Built first. In the simulation 21 of 600 seeds failed, nearly all with a packager that sends each request to any origin: every origin then looks like a live copy. |
| **Wait only if another origin has been getting every upload** | Chosen. Two origins with the same new bytes also outvote a third, which may be dead, and so does a restart in another rendition. |

While it waits, the reply is held. Answering 202 at once would never block a packager, but would acknowledge segments that may
not be published. A copy that has been refused once is answered at once: holding it as well let a test that alternated two copies
starve the good one, and the bad one took over.

## The first design: rules about playlists

Up to efa6436 a *playlist* was judged: did it continue the take, repeat it, straggle or restart it? A property test found 75 bad
seeds in 400, the simulator 12 lost segments in 200,000 matches, and the outside check more. Each cure was one more rule, and a
wrong verdict on a playlist threw away the bytes that it named. The test had to skip checks in crash loops, where 20 of 240 seeds
failed. Some of its wrong guesses still shape the notes:

- **A name's last two versions are enough.** A copy that lagged across two restarts was published again. Each name keeps eight.
- **Equal bytes can simply be ignored.** ffmpeg on a test source is deterministic, and Shaka Packager's subtitles repeat. Such a
  restart is known by its dates, an end marker, another rendition's restart, or its pace (`replay.cc`).
- **Requests arrive in order.** One that timed out is still delivered, many seconds later, and perhaps after a restart.

## The second design: only bytes change a take

| Option | Result |
|---|---|
| Keep the rules, and check every listed name before replying | Reasoned only. Turns the losses into refusals, and leaves the sole packager refused. |
| Make every doubtful playlist a restart | Reasoned only. A stale playlist would break the stream, and a lagging rendition would begin a run of its own. |
| **Judge new bytes, and let playlists only describe them** | Chosen. |

It rests on three things.

1. *A playlist with no new bytes can give nothing up.* It describes places, a later one describes them again, and a place is given
   up only when bytes show that it is due. So stale playlists need no recognising.
2. *Bytes are new once.* Each name remembers what has come under it and when it first did. Accepted bytes are bound to their place
   in the track's note, where no later upload can displace them.
3. *The reply is an audit.* What a playlist may mean is noted before it is judged, and `verdict.cc` gives a 2xx only if a take has
   accepted all of it. Bytes that a hearing passes over, under a name not listed before, mark the reply too.

A restart no longer fills the other renditions up with stand-ins. The channel remembers its last runs, and a rendition goes into
the run that its date points to, else the one for which it is on time, else the next. A rendition that is off the pace at its first
three segments waits 0.5 s for another to begin a run. That bends "a reply never waits for another rendition", and without it 14 of
2,000 seeds fail.

What is left of guessing is in `fate.cc`, and it is not little. We switched off each of 39 rules in turn, for 2,000 seeds. Only
seven made a seed fail, as most had been written for one seed in ten thousand. We removed 14 together, and two had to come back.

Wrong guesses on the way:

- **An upload that has reached all three origins shows a packager with copies.** A retry does the same. 16 of 60,000 simulated
  matches refused a sole packager as a lagging copy. Lag now takes two uploads, from different times, that both other origins got at once.
- **A segment's date is its own.** It may come from a stale playlist that met the bytes first. The run's date counts first.
- **An end marker is harmless if it lists enough.** A lagging copy's marker ended the next run's event.
- **The playlist's origin knows best which init segment is meant.** It may hold one from the run before. The last to come counts.
- **The other origins' bytes are fair game for any playlist.** A lagging copy then got a 200 for its leader's segment.

### What cannot be known

docs/encoders.md gives the pairs of histories with the same requests. In each the choice is the one that publishes, except that
a refusal is preferred to a reply that may be untrue.

The property test's packager retries, freezes, roams, restarts at every segment and loses 5% of its requests. Replies, "once each"
and recovery are checked everywhere. Order, alignment and prompt publishing are excused for six calm steps after an *obscure*
restart, which is defined by what the packager did and not by what came of it. That is 7% of restarts and 5% of steps.

Two harder settings give each run an init segment of its own. Behind a *bad link*, requests and replies are lost, or come up to
6 s after it has healed. In a *stall* no origin can be reached for up to 15 s, and the packager keeps its backlog through restarts.
For these the suite demands only true replies, "once each" and recovery.

The work is not finished. Broadcasts that fail on e420cda, on seeds from 12000000 up, which no rule was tuned on:

| | Frozen origin | Bad link | Stall |
|---|---|---|---|
| Seeds | 100,000 | 8,000 | 8,000 |
| Any failure | 73 | 85 | 285 |
| A 2xx for a segment that is not published | 1 | 0 | 0 |
| Listed twice | 0 | 0 | 0 |
| Another run's init segment | | 75 | 253 |
| Misaligned, out of order, or a break not marked | 55 | 5 | 27 |
| Prompt, and not published | 24 | 6 | 22 |
| Prompt, and refused | 7 | 0 | 1 |

On real processes the outside check's seed 9123 lost an acknowledged segment in two of three runs, in runs of one segment with an origin cut off.

Not all of these are beyond knowing. Most wrong init segments that we traced belong to a segment that was put into the wrong run. The rules tell runs
apart by time, and a backlog that arrives in a burst has none. The next thing to try is to cut runs at each new init segment, in the order in which
each origin received them.

### Untrue replies

Before 06a4229, 13 of 160,000 broadcasts had a 2xx for a segment that was never listed. The five that we traced were all 202s, and each came from a rule that
let go of unpublished bytes on a *sign* that the playlist meant others. Bytes are now let go only once other bytes have come under their name, or
their own playlist was refused. The price is a 409 for a restart's playlist that names an earlier run's unlisted segment, if its own segment is over 0.5 s behind it.

| Sign that we trusted | What else gives it |
|---|---|
| An earlier name has new bytes, so the packager has restarted | A held-up upload from the run before |
| The playlist's dates are those of the take, or later | The take itself came from a held-up upload. We took dates for proof, and that failed twice |
| The bytes came to an origin whose copy is in dispute | A packager that sends each request to any origin |
| The bytes have been refused before | The listing's own refusal, when it is judged a second time. This was our own cure for a false 409, and gave 8 untrue replies in 128,000 |
| They were refused, and the name has newer bytes | A lagging copy that brings them for the first time |

Rules against stale requests also hit orderly streams, which the random packager never makes: its init segments never repeat, its keys never rotate
and its numbers never jump. Two rules of 06a4229 lost a segment or gave a wrong init segment that way, and passed every seed. `shared_files_test.cc` and
`copies_test.cc` now hold those cases.

What was tried last:

| Option | Result |
|---|---|
| Choose a segment's init segment when it is published | A segment that waited, if only 0.5 s, got the next run's. It now keeps what it had when another comes. |
| The last init segment that came before the segment, not before its playlist, and no stale one within a take | 61 bad links in 2,000 had a wrong one before, 27 after. |
| At a restart, the init segment that *first* came last before the segment, at any origin. And no bytes for which the take before had a place | Of 7,000 seeds each, 96 bad links and 360 stalls had a wrong one before, and 78 and 191 after. Preferring the playlist's origin made it worse than no rule. |
| Know a lagging copy's init segment by when that origin last had it | A retry resets that, so it passed for a restart, and 3 of 52 outside runs showed the end after 7 to 8 s. Still open. |
| Let that copy's next segment cancel what it had put off (aee6269) | No late end in 30 outside runs. But a given-up segment between a real restart's init segment and its first segment then ended the event for good. Withdrawn: a late end costs only time. |
| Join the newest run for which a rendition is on time | It skipped a run of a backlog. It joins the oldest now. |
| Measure lateness from when the leading rendition published, or not at all while catching up | With no step excused, 193 stalls in 2,000 failed without these, and 185 to 190 with one. Left out. |
| Refuse the next playlist too, if the first refusal came over a second after the bytes | Refused a sole packager twice for one segment, in 1 of 2,000 matches. |
| Count a refusal only if its connection is open, and its playlist is no earlier run's | Chosen. It cured the four untrue replies of that kind in 40,000 seeds. |

    TIDEWAVE_SEEDS=10000 build/ingest_test --gtest_filter='Broadcasts.*'
    TIDEWAVE_FIRST_SEED=7 TIDEWAVE_SEEDS=1 TIDEWAVE_TRACE=1 build/ingest_test --gtest_filter='Broadcasts.*'
    TIDEWAVE_OUTAGE=1 build/ingest_test --gtest_filter='Broadcasts.*'  # 1: a bad link, 2: a stall

The first release's notes lack the arrivals, which are filled in from the track's head. If that release leads again during an
upgrade, it does not see bound bytes, and gives up a segment that was waiting behind a missing one.

## Segments that never come

Each track publishes on its own, so no reply waits for another rendition. A missing segment is given up 2.5 s after it was listed,
and only if it holds something up. That figure is reasoned: a player three segments behind has 2 to 4 s to spare.

A rendition that is late but steady is not stood in for. Filling on lag alone was rejected on paper: after ffmpeg merges an outage
into one long video segment, video stays a number behind audio, and every later segment would have come too late.

Audio and subtitles get `EXT-X-GAP`, which Chromium's own player does not survive. Another language as a stand-in would keep
it alive, but gives viewers something that they did not choose. Leaving the number out is possible only when every rendition lacks it.
