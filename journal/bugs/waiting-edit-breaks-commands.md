# An edit that waited for a restart made commands stop the stream

**Found by:** a tester of the operator's tools.

**How it showed.** `access_log = true` stood in the file, for a later restart. `rekey edge` then gave the shields new keys that the edges never took, and the stream stopped. With a new `log_history`, `replace-origin` stopped a healthy origin, and its successor could not join.

**Cause.** These commands end in a reload, and a node refuses a whole file that changes a setting which needs a restart.

**Fix.** On one machine `add`, `remove`, `rekey`, `replace-origin` and a shield's `drain` first reload the nodes that run on another file, and change nothing if one refuses. That also catches every other reason for a refusal.
On many machines the operator copies the files and gives the reload, whose error now says that the edit can be put back. Applying the rest of such a file was not tried: each role's reload would have to ignore the settings that wait.

**Test.** `safe-commands.test.mjs`, "that end in a reload change nothing while an edit waits for a restart".

**Cost.** Other edits by hand take effect at the start of such a command, and not at its end.
