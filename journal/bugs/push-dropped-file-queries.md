# Push dropped uploads that were named in the query

**Found by:** an independent tester (a model) of ingest.

**How it showed.** With `{url}/upload?file=out.m3u8` nothing was listed or printed, and push exited with 0.

**Cause.** Push gave the origins' reader of targets only the path, and had a rule of its own for an entry's name.

**Fix.** Both go through the origins' functions, query and all.

**Test.** `Receiving.AFileMayBeNamedInTheQuery`.

**Cost.** None known.
