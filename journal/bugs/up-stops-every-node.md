# `up` stopped every node when it could not print, or got SIGHUP

**Found by:** the review of release 5c03064.

**How it showed.** One edge died while the output was closed, and all nodes stopped. So did they on SIGHUP, and when one origin's
folder was unusable at the start.

**Cause.** `fmt::print` throws, SIGHUP was not watched, and any failure at the first start was final.

**Fix.** `ops/progress.h` prints without throwing, and drops a line after 100 ms. Every command uses it between its steps. SIGHUP
goes on to the nodes. One origin that fails at first is tried again while the machine's other nodes run.

**Test.** `safe-commands.test.mjs`: "up outlives a closed output" and "up goes on without an origin".

**Cost.** Closing the terminal no longer stops `up`.
