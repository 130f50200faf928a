# Push gave a segment the wrong key

**Found by:** an independent tester (a model) of ingest.

**How it showed.** A key was replaced under one name while ffmpeg made a segment. That segment got 412, and was left out.

**Cause.** Push took the newest key and renamed it, so the origins could not try the one before.

**Fix.** Push keeps a name's earlier keys, and tries them with the origins' `try_key`.

**Test.** `Receiving.ASegmentGetsTheKeyThatOpensIt`.

**Cost.** A few AES blocks for each segment whose key has been replaced.
