# Push went on with a retired token

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed.** After the runbook's rotation of `ingest`, push got 401 and the stream stopped, though its file had the new token.

**Cause.** The file was read once.

**Fix.** A 401 makes push read it again. If the token has changed, the upload is retried, so nothing is lost. Watching the file was rejected: a new token may reach the encoder before the origins accept it.

**Test.** "push reads its token again when the old one is retired" in `push.test.mjs`.

**Cost.** One read of the file for each 401.
