# A restart lost its first segments when its first playlist had to be sent again

Found by: the second recorder, seed 46020, on 8070ae9.

**How it showed.** Three times in one run. An unnamed fMP4 packager sent each request to any origin. After a restart a rendition's first playlist went to an origin that was cut off, was sent again
1.1 s later, was held, and got 412. That rendition's first segment or two were never listed.

**Cause.** The late playlist made the segment seem 1.1 s too early for its own rendition, and `Binder::is_too_soon` then took the run to have begun while the last one was alive. The reply named the init segment, which was not at fault.

**Fix.** d6f0491 had mended this for another case, after the run was recorded, which is why no replay on later code failed. With the old rule put back, a replay of the record gives the same four 412s, and with the new one none.

**Test.** `Unnamed.ARestartKeepsAFirstSegmentWhosePlaylistHadToBeSentAgain`, which fails with the old rule.

**Cost.** None known.
