# `restart` mixed versions that refuse each other

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** During an upgrade `status` advised `tidewave restart`, which shut the first shield out and could stop the stream.

**Cause.** Neither compared versions.

**Fix.** Both use the comparison by which nodes refuse each other. `restart` refuses while two origins run such a version. A single node that was left behind is shut out already, so it may be restarted.

**Test.** `tests/end_to_end/restart.test.mjs`.
