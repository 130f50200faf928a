# A replaced key or init segment went with the wrong segments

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

**What is left.** Nothing in a playlist says which content a name means. A replacement that is lost looks like none. One copy's next key, when that copy has lost the segment before it, looks like
this segment's key that the other copy lost. A key by a route that has brought no playlist looks like a second encoder's, or like the first key of a copy that lags. One test is expected to fail for these.
A new name for each content has none of them.

**Test.** `KeyChanges.*`.

**Cost.** One segment, when its playlist is lost just as the key changes.
