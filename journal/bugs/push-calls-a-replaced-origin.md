# A running push kept calling a replaced origin's old address

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `replace-origin`, push delivered to two origins only. After three replacements it would reach none.

**Cause.** It read `cluster.toml` once. Its spool's folder was named after the addresses too, so a push that was killed after a replacement did not find its backlog.

**Fix.** It looks at the file each second, and follows the origins. The folder is named after the cluster's id.

**Test.** `tests/end_to_end/whole-changes.test.mjs`.

**Cost.** One `stat` a second.
