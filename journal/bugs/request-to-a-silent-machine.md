# A request to a machine that goes silent freezes stock players

**Found by:** a test of real players behind floating addresses.

**Open,** as `request-to-a-silent-machine`. hls.js froze for 3.4 s, Shaka Player for 8.1 s and GStreamer for 9 to 11 s. Chromium gave up after 44 s, and ffmpeg never went on.

**Cause.** A client whose request was acknowledged sends nothing more, so the machine that takes the address over has nothing to reset. Only a packet with that connection's ports,
and a sequence number within its window, can wake it. Only the dead machine knew those.

**The attempt** is [an earlier one](../redirects.md#surviving-the-edge), and no other has been made. The heir kept the ports, and drew the number from the client with an acknowledgement that is out of its window.
Through a router that reset a waiting client at once. Through Linux's NAT it never did, and nearly all viewers are behind one.

**Not tried.** Edges could tell their heirs each connection's sequence number every second, and an heir could send a reset for every window since. That needs a new protocol,
and the right to send raw packets in a process that faces strangers. There is no proof that it would fail.

**Remedy.** A timeout in the player, such as ffmpeg's `-rw_timeout`. That was not tested.
