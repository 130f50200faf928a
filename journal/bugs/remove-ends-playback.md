# `remove` ended playback on one machine

**Found by:** a tester of the operator's tools.

**How it showed.** `remove edge-0` succeeded after 2.5 s, with room on two other edges, and an ffmpeg that had begun there exited.

**Cause.** It waited until each viewer had had one 307. But most players go on asking their first URL, and on one machine nothing else answers there. [The fix for `drain`](drain-ends-playback.md) had left this as a cost.

**Fix.** The edge says whether such players have called in the last minute, and `remove` counts that as viewers. After its 30 s it fails, and leaves the edge drained. Given `--wait`, it goes on as before, and says that they lose the stream.

**Test.** `safe-commands.test.mjs`, "remove leaves an edge that players still call". With the fix both of the tester's players played on.

**Cost.** On one machine, an edge that has just had viewers needs a second `remove`, or `--wait`.
