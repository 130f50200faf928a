# A killed edge's port outlived its connections

**Found by:** CI, where `players.test.mjs` failed twice at an edge's death. An independent tester (a model) of failover traced it.

**How it showed.** A player whose connection closed tried once more at once. The dying edge's port still accepted, so the player did not go on
to the name's next address, and was then reset. ffmpeg ended with code 0, and `playbin3` could crash.

**Cause.** Linux releases a dead process's sockets from the highest descriptor down, and listeners, being opened first, had the lowest.
The tester measured 1.3 ms between the first close and the port's with 200 connections.

**Fix.** `Socket::listen`, which every role and every reopening uses, moves the listener to the highest free descriptor.

**Test.** `SocketTest.AKilledProcessClosesItsPortsBeforeItsConnections` pins the order, which no kernel promises. Connecting as the first
connection closes would be a race. Instead one connection is left in each port's queue, and its reset must be the first event that epoll lists.
It failed without the fix, and passed 300 times of 300 with it.

**Cost.** The kernel's table of descriptors has its full size from the start: 8 bytes each, so 8 MiB under the systemd unit's limit.
The number is capped at that limit, 1,048,576, so connections beyond it would still close first. No request does more work.

**Not covered.** A new connection's first request is lost if the edge dies with it, as from any server.
