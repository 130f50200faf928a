# An undated variant that was late ended short of the others

Found by: the sweep of the rough broadcasts.

**How it showed.** In 4 of 1,500 named broadcasts on a bad link, one variant's playlist ended a segment or more before the others'.

**Cause.** Its playlists were all three quarters of a segment late or more, so it was [doubted](../lining-up.md#what-cannot-be-known) and got no stand-in. No playlist ends with a gap.

| Case | Now | Test |
|---|---|---|
| Its end marker came, at the others' last number | One that began later would not have got there, so the doubt is lifted | `LastSegments.*` |
| It was doubted only in an earlier run, at whose last row it still waited | It takes a gap there, and a stand-in in the last run | `RareBroadcasts.AVariantThatWasDoubtedInOneRun*` |
| Its first playlist was held up 7 s and its second 6 s more, so it left its ladder for good | A joiner leaves only if it keeps pace | `RareBroadcasts.AVariantWhoseFirstTwoPlaylists*` |
| Its last playlists are lost or late too | Not mended | `late-rendition-ends-short` |

All four of the 1,500 were of the last kind, so the rate has not changed.

**Proof for that kind.** Say that the variant's segment n came 2 s after the others', for each n that came in time. A variant that began one segment later, and lost nothing on the way, sends the same requests at the same times.
Its segment n covers the time of the others' n + 1. A stand-in at n + 1 would show that time twice, with no discontinuity. A discontinuity there would give it another number than the others' for good,
and a last gap stops Shaka Player. So the only listing that is right for both ends where the variant's own segments do.

**Cost.** In a run's first 30 s, an undated joiner with numbers of its own and segments of up to 2 s is listed only once its second playlist has come.
