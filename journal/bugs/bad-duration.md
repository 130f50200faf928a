# One bad EXTINF took the channel off the air

**Found by:** the review of release 5c03064.

**How it showed.** Every playlist that held a negative length got 400, so the channel stood still until that entry slid out.

**Cause.** The parser failed on the whole playlist, and ffmpeg reads no reply.

**Fix.** Ingest gives such an entry the median length of the others, and `status` names the tag. A bad `TARGETDURATION` becomes the longest entry.
Other users of the parser stay strict.

**Tests.** `Entries.ALengthThatIsNoneCostsNoSegment`.

**Cost.** That one entry's length is an estimate.
