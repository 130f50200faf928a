# A file that is copied out early can stop joins (open)

**Found by** an independent tester (a model) of the fixes to joining.

**How it shows.** If one shield starts on a `cluster.toml` that is copied out but not yet reloaded, joined edges take that file, and if that shield then dies, no new edge joins until `tidewave reload`.

**Cause.** It came with [editions](bug-joined-edge-keeps-old-file.md). One shield's later edition becomes the newest, and the others then count as having missed a change.

**Fix.** None was tried. Handing out the older file could make a paid channel free, which is worse, so editions stay. A shield could hand out the newest file from its own disk without putting it in force.

**Test.** The known issue `staged-file-stops-joins` in `src/node/join/join_test.cc`.
