# `restore` overlooked joined edges that still ran

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Every node of `cluster.toml` was stopped, and `restore` said that all sessions had ended. A joined edge went on serving the history that was given up.

**Cause.** It asked only the file's nodes, and took one that hung for stopped.

**Fix.** It shares `still_running` with `rotate everything`, which reads the joined edges from the journals.

**Test.** "a joined edge keeps a restore from running" in `tests/end_to_end/joining-edges.test.mjs`.
