# Under `up`, a hung node could be neither replaced nor removed

**Found by:** the review of release 5c03064.

**How it showed.** A paused origin's successor never started. `remove` said "Removed" of a paused edge that lived on.

**Cause.** `up` waited for a stop order that no hung node takes.

**Fix.** `up` ends a process 15 s after it has left the file, or at once if a successor waits, with SIGKILL 5 s later. A successor
has another folder and another key. A mere change of ports does not count: an edit by hand would then stop all three origins at
once. `remove` waits for that, and exits with 1 if the node is still there.
At first it failed at once. An `add` straight afterwards then hid the removal from `up`, which polls the file.

**Test.** `safe-commands.test.mjs`: "up replaces a hung origin" and "remove waits for a hung edge".

**Cost.** A node that is taken out of the file by hand is stopped after 15 s.
