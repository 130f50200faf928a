# Making one stream from what packagers send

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

## What random broadcasts found

The hand-written cases passed almost at once (61 of 62), and that proved little. A property test then mixed restarts, lag,
outages, loss, overtaking and repeated facts: 75 of 400 seeds failed.

- **Wrong guess: a name's last two versions are enough.** A copy that lagged across two restarts was published again. Each name
  now keeps eight versions, with the origins that have received each. Known bytes at an origin that had not had them are an
  echo, and are not published. At an origin that had, they are a repeat, and may be a restart on the same input.
- **Wrong guess: equal bytes can simply be ignored.** ffmpeg on a test source is deterministic, so running the manual's command
  twice gives the same bytes. Such a restart is known by its dates, by following an end marker, or by going on at a broadcast's
  pace while the old take does not.
- A rendition that misses a restart keeps the old offset, and stays a number or two off for ever. A variant now draws level
  with its family if it is at most four numbers below it.
- A rendition whose segments all came late had no published bytes to conflict with, and so never saw a restart. The checksum of
  late bytes is now kept.
- **Wrong guess: requests arrive in order.** The simulation delivers a request that timed out many seconds later, after a restart.
  Such a playlist was taken for a jump, and such an upload for the new take's segment. New bytes now outrank known ones, only a
  conflict in a playlist's two newest segments counts, and a playlist that lists more than the take can have made is not believed.
- Shaka Packager's restart test failed once on a loaded machine. Its subtitles had the same bytes again, so they were taken for
  duplicates while the video restarted. A repeat now restarts with the other renditions.

## A reply must not rest on a guess

About 200,000 simulated matches gave 12 acknowledged segments that were stood in for, and 6 good playlists that were refused. The
ones that we traced all had a packager that restarts and sends each request to another origin.

- A delayed playlist discarded the new bytes under the names that it listed, among them a restart's first segment. Bytes that have
  just come under any but its newest name are now kept.
- One stale request marked its origin as a straggler for 9 s. The mark now goes when the take goes on with no whole copy.
- A restart's first segment passed for the late arrival of one that had been given up under that name. **Wrong guess:** any
  playlist that goes back shows the difference. A lagging copy goes back too, and 2 of 1,200 random broadcasts then restarted twice.
  The copy must already be in the take.

Each cure is one more guess, so the reply no longer depends on them. `verdict.cc` compares the bytes that have just come under the
playlist's newest name with those published, and answers 409 if they are missing. 202 was rejected, as it too is an acknowledgement.

One limit remains. After a run of fewer than five segments, a restart whose first uploads are lost or go astray looks like the run
going on. With every check applied to such crash loops, about 20 of 240 seeds fail, most by renditions that are a number apart. In
one of 2,000, a third copy that lagged three restarts got a 200 on the strength of a later upload of the same name. The test makes
these exceptions and no others. `TIDEWAVE_SEEDS=2000 build/ingest_test` runs more seeds than the usual 100, and passes.

## Segments that never come

Each track publishes on its own, so no reply waits for another rendition. A missing segment is given up 2.5 s after it was listed,
and only if it holds something up. That figure is reasoned: a player three segments behind has 2 to 4 s to spare.

A rendition that is late but steady is not stood in for. Filling on lag alone was rejected on paper: after ffmpeg merges an outage
into one long video segment, video stays a number behind audio, and every later segment would have come too late.

Audio and subtitles get `EXT-X-GAP`, which Chromium's own player does not survive. Another language as a stand-in would keep
it alive, but gives viewers something that they did not choose. Leaving the number out is possible only when every rendition lacks it.
