# A reload during a start ended the node

**Found by:** the review of release 5c03064.

**How it showed.** SIGHUP during `restart` killed the process, and systemd counted that as clean. SIGTERM while an origin read its
folder gave exit 1.

**Cause.** Signals were watched only while the loop ran.

**Fix.** Every thread blocks SIGHUP, also through `exec`, but for one that exists only while the loop runs. The unit restarts
after a SIGHUP that comes before `main`. A stop during the start exits with 0. The first try unblocked it on the main thread:
threads that were started later inherited that, outlived the watch, and the test still failed.

**Test.** `safe-commands.test.mjs`: "outlives reloads".

**Cost.** One sleeping thread.
