# A stale folder has two ways past the origins' memory of withdrawn keys

**Found by** an independent tester (a model), who reviewed [the fixes for old keys](old-keys-came-back.md). Both are open, and the program before those fixes has them too.

## `restart` takes what `reload` refuses

This is the known issue `restart-on-a-stale-export`, in `tests/end_to_end/no-way-back.test.mjs`.

1. Apply a file with a channel's ingest key, and copy the operator's folder.
2. In the first folder, replace the key and apply.
3. In the second, run `export`, and copy the hosts' folders out. `reload` now refuses, as the key was withdrawn.
4. Run `restart` there. It exits with 0, uploads with the withdrawn key get 200, and that folder's `status` shows no problem. A channel that step 2 had made paid is free again at the listed edges.

**Cause.** The export has the later number, so each node prefers it to the log's edition. The origins refuse to commit it, but only shields log that. `reload` asks the origins first, and `restart` does not.
`status` in the first folder is critical, and `apply` there mends it.

**No fix was tried.** `restart` cannot simply judge its own folder, as a stale folder may restart hosts whose files are sound. Each node would have to judge its own file against the log.

## The commands of 0.5.0 bring a certificate back

1. At level 3, run `certificate set`, copy the operator's folder, and set a second certificate in the first folder.
2. In the copy, run `apply --overwrite` with the program of 0.5.0. It exits with 0, and the edges serve the first certificate. With this release's program they keep the second.

**Cause.** An edition of 0.5.0 lists no shared keys, and the origins take that as "none has changed". They could refuse such an edition from level 3 on. That was not tried.
It has no test, as the tests have the real 0.5.0 only in CI.
