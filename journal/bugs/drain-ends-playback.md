# `drain` ended playback on one machine, and did nothing to a router

**Found by:** the review of release 5c03064.

**How it showed.** On the cluster that `init` writes, `drain edge-0` made ffmpeg exit, while edge-1 was empty. `drain router-0`
printed "Draining" and changed nothing.

**Cause.** A drained edge closed its port, which helps only a player that has another address. The command skipped routers.

**Fix.** An edge that viewers reach by a port of its own moves all of them with the existing 307. It stays open until a minute
after the last call, as most players go on asking their first URL. A drained router is not ready, which moves its floating
address, and goes on answering.

**Test.** `safe-commands.test.mjs`: "a drained edge moves its viewers" and "a drained router".

**Cost.** On one machine the port closes later. `remove` still stops the edge, which ends players that ask only there.
