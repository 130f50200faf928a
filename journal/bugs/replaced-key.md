# A replaced key or init segment went with the wrong segments

**Found by:** the review of release 5c03064.

**How it showed.** Every reply was 2xx, in named runs too. With the next key sent 10 ms after each playlist, 10 of 10 segments were listed with it. With one copy
lagging by more than a key's life, 4 of 9 got an old key. A segment whose playlist was lost just before a change got the new key.

**Cause.** A segment took the last upload by any route, up to 50 ms after the first playlist that listed it.

**Fix.** `ingest/shared_files.cc`, for both kinds of run.
- Order is by when a request was begun, with no slack. Within one tick of the kernel, the origin's own count of requests decides.
- Among copies the newer content wins, and not the later upload. A name remembers 300 contents that have left its 24 uploads, so a copy may lag by a key a segment.
- If a segment is first listed behind a newer one, and the content changed since its upload, it is refused with 409. Packagers send a key before its segment or just after it, so nothing tells which is meant.

| Tried | Why not |
|---|---|
| The playlist's own route alone | A copy that lost one key upload then has an old key for that key's whole life |
| A content that was replaced never comes back by another route | A packager that roams may go back to an earlier init segment after a break |
| Count each route's changes | One lost upload puts the counts out for good |

A second reader's random broadcasts, with a key replaced every one to four segments, then found these:

| Case | Now |
|---|---|
| A packager sends each request to any origin, and a key reaches one that has had no playlist. With no fault, 25 of 89 unnamed broadcasts kept the old key | The route counts if it has brought the run's segments, or if this segment and its playlist parted ways. 16 of 296 are left, all but one in the first six segments |
| Such a route's earlier upload outranked a later one that went back to an old content | It never does |
| A lagging copy brought a key that the first copy had lost, which then outranked newer ones | A copy that is behind the newer key's place replaces nothing |
| Only a lagging copy had a segment, which the first copy listed late, under its next key | Refused if that copy's key differs |
| The content changed and changed back while a playlist was lost | Refused |

## Proof in place of the best guess

That still listed the likelier content where two were possible. A second design replaced it, with three parts.

- **Try the key** (`key_trial.cc`). Each upload's fact carries 48 bytes of it, or all of a 16-byte key. The proposer decrypts the last block and checks its PKCS7 padding, which MPEG-TS
  always has four bytes of. With less, the first block must begin as its format does. This works whichever origins the two came to.
- **Note where each upload can take effect.** Its copy's playlists before and after it bound the first segment that it can be for (`Onset`). So does the time: no copy lists a segment before it is made.
  A content is listed only if no other can follow it up to that segment. A packager that shows no sign of copies is ordered by time alone.
- **Refuse the rest.** The cell stays open, so a later playlist or upload can still prove it.

`Rotations.*` plays 16 segments with a change every 1 to 4, sent before or after the segment, with fresh or alternating contents. A lossy copy loses 15% of all requests, and retries none.

A quarter are encrypted with `AES-128`. Each row is 2,000 fresh broadcasts, named and then unnamed.

| Packager | Network | Wrong though the content had come | Wrong, with a twin | Segments refused whose files all came |
|---|---|---|---|---|
| One origin | Healthy | 0, 0 | 0, 0 | 0, 0 |
| One origin | Lossy | 0, 0 | 731, 716 | 0, 0 |
| Two or three copies | Healthy, lag to 12 s | 0, 0 | 0, 0 | 0, 0 |
| Two or three copies | Lossy | 3, 5 | 392, 384 | 3.2%, 3.3% |
| Each request to any origin | Healthy | 0, 0 | 0, 25 | 0.03%, 0.04% |
| Each request to any origin | Lossy | 0, 0 | 709, 717 | 0.04%, 0.07% |
| Changes origin now and then | Healthy | 0, 0 | 0, 1 | 0.01%, 0.08% |
| Changes origin now and then | Lossy | 0, 1 | 710, 700 | 0.02%, 0.17% |

The third column was `replaced-key-in-doubt`. See [below](#a-runs-first-segments) for what became of it.

| Tried | Why not |
|---|---|
| Refuse an unnamed run whenever another content has come from its address to another origin | That is also how a second encoder begins. The first then stopped for long enough that the two were no longer told apart (`Keeping.ABackupThatWasCutOffHasItsOwnInitSegment`). It holds once the run has used two origins or replaced the file |
| Take a lagging copy's content for old if any copy has had it | Wrong where two contents alternate. The other copy's upload must be for the same place |

**What cannot be known.** Take a packager that replaces its init segment, and whose upload of it reaches no origin. Its other requests are exactly those of one that keeps its init segment.
To refuse the first is to refuse every stream, and an fMP4 fragment or a `SAMPLE-AES` segment holds nothing to try. The same goes for the time until a lagging copy brings the upload.
That is `replacement-never-came`, the fourth column. It also counts an unnamed run's first replacement that goes to an origin of its own, as a second encoder's would.

## A run's first segments

Found by: the sweep of `Rotations.*`. With lossy copies, 12 of 8,000 broadcasts were wrong though the content had come.

| Cause | Now |
|---|---|
| A key that failed its trial was listed until some key had opened a segment | It is never listed. Only tests' unpadded bytes had needed that |
| A lagging copy's first content passed for a roaming packager's return to it | It is in doubt for 30 s, until that route has listed something |
| One segment showed that there were copies, and the next was judged without that | Each sign of copies counts for 30 s |
| Two copies had lost so much that they sent what one roaming packager does | A first content is not replaced before a segment has had it. A later replacement, between a segment and its playlist and by another route, waits 0.5 s for the playlist's own copy |
| A lagging copy was taken to be at a change that the others had brought | Only if the two can be for one segment, and it has lost no playlist since |
| A segment that came after a later playlist got the content then in force | Its place in that playlist says when it was made |
| A run's first playlist was timed with a segment length of zero, and a rule for upgrades applied to first uploads | Neither is |

| Fresh broadcasts | Wrong though the content had come | Segments refused whose files all came |
|---|---|---|
| 20,000 with lossy copies, named | 0 | 3.2% |
| The same, unnamed | 9 | 3.2% |
| 3,000 in each of the other 14 settings | 0 | At most 0.1% |

**Left: unnamed runs in lossy copies.** Of the nine, six or seven are one process that is taken for two runs, as a copy that lags by seconds has lost its first requests. Each run then knows only its own route's uploads.
In two the copy that is ahead has listed nothing yet, and has replaced the content. A process that died before its first playlist, and its restart, send the same requests,
and there the newest content is right (`Restarts.ARunDoesNotTakeTheInitSegmentOfOneThatJustFailed`). Applying the named rule to unnamed runs was tried, and refused that restart and healthy roaming ones.
Merging two runs once their routes have brought the same segment was not tried.

A third kind was mended. A copy that had listed nothing yet passed for a second encoder, so a content that only it brought was ignored. It now counts if that route has brought the very segment.
If the route has only brought the content in force, the segment waits for proof. Of 12,000 fresh broadcasts, 5 were wrong before and 2 after, and no more segments were refused.

**Tests.** `KeyChanges.*`, `KeyTrial.*`, `Rotations.*` and `RareRotations.*`.

**Cost.** The refusals in the table. The origins' log holds uploaded keys, as their disks always did.
