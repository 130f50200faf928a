# A shield exited if its file was replaced while it started

**Found by:** an independent tester (a model) who checked clients' records.

**How it showed.** With a valid `cluster.toml` renamed into place every 30 ms, 28 of 30 starts failed.

**Cause.** The shield read the file a second time, to hand it to joined edges, and failed on a difference.

**Fix.** It hands out the text that it loaded.

**Test.** "a shield starts while its file is being replaced" in `new-port.test.mjs`.

**Cost.** Every node keeps the file's text in memory.
