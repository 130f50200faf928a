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

**Test.** `KeyChanges.*`.

**Cost.** One segment, when its playlist is lost just as the key changes.
