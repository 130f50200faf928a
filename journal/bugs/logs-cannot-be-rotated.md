# The logs of `tidewave up` could not be rotated by renaming

**Found by:** an independent tester (a model).

**How it showed.** After a rename and SIGHUP, a node wrote on to the old file.

**Cause.** `up` opened the file once, as the node's output.

**Fix.** `up` names the file in the node's environment, and the node opens it again at SIGHUP. A pipe through `up` was rejected, as a crash's last lines and every access log would then depend on that process.

**Test.** `operations.test.mjs`: "the logs of up can be rotated by renaming".

**Cost.** None.
