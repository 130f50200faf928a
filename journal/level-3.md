# Level 3

0.6.0 raises the level once, for all of its fixes. They share one constant, `kLevelThree`. A constant for each rule, as at level 2, would have had every fix edit a header that the whole program includes.

## Work that had no gate

Fixes that were written while level 2 was still unreleased counted as level 2. Once 0.5.0 was out without them, they had to move:

| Change | What a mixed fleet would have done |
|---|---|
| Torn segments, and silence in more codecs | 0.5.0 refuses those entries |
| DASH periods of a few frames; clips between discontinuities | Edges of the two programs write different texts. The clips had no gate at all |
| An init segment's silent frame | A new leader stored a field that 0.5.0 drops. With only the constant changed, it would also have left out `movie_track` for surround sound, which 0.5.0 writes |

## What went with level 1

The gates on setting aside, ISPs' ceilings, `all_sources_end` and RSA beside ECDSA are deleted, with the tests that showed each waiting for level 2. No released cluster ran at level 1.
The gate on the sound of short segments stays, as events from before 0.5.0 have level 0.

0.6.0 adds no setting, so no real one can show that a new setting waits for the level. The function is tested with made-up names, and the API's test now shows that 0.5.0's newest settings do not wait.
