# Joined edges keep an old file when a change comes by restarts (open)

**Found by** independent testers (models) of the operator's tools.

**How it shows.** Until `tidewave reload`, joined edges keep their `cluster.toml`, and so perhaps a paid channel free, if shields are restarted by hand beside a dead one, or with a file that they had before.

**Cause.** Nothing in a file tells which of two is the later, so a shield that starts with another looks like one with an old disk. For the same reason, a last shield with a disk from before the first invitation hands out its old file.

**Fix.** [Believing every start](bug-joined-edge-goes-back.md) was built first, and [let an old disk free a paid channel](bug-old-disk-becomes-newest.md). Taking a file that all listed shields report would mend a return to an earlier one, but also trust old disks at all of them. That was not built.

**Test.** The known issue `joined-edge-keeps-old-file` in `src/node/join/join_test.cc`.
