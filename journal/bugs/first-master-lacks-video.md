# The first viewers got a master with no video, or with one variant

**Found by** independent testers (models) of ingest and of clients: with Shaka Packager on a feed that already ran, and with GOPs of 10 s.

**Causes.** That packager's master grows, and counted as whole once any variant had two segments, as audio can have before the first key frame. With long GOPs, the wait of 7 s had passed by the time that the first variant came.

**Fix.** One rule for every first master that may not be whole, sent or made: audio alone waits 15 s, and the first video waits 2.5 s for the other variants.

**Test.** `FirstMaster.*`.

**Cost.** A radio channel from Shaka Packager is first offered after 15 s, and not after two segments.
