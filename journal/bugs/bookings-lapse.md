# A test of admission failed once on a starved machine

**Found by:** a developer (a model), in one run of `edge-sessions.test.mjs` at a load of about 100.

**How it showed.** Of 40 newcomers at an edge with 17 places, none was refused, where 23 should be.

**Cause.** A place is booked for 0.75 s until the newcomer asks for a playlist, so that asking for masters keeps nobody out. If the test's own process stands still for longer after the first masters, all 17 bookings lapse unused,
later ones count for less, and the 23 who wait are admitted. With a pause of 0.9 or 1.2 s put into the client, all 40 were admitted, and with 0.6 s, 17. That run was of a build without the two changes that were suspected.

**At first nothing was changed,** as a longer booking lets clients that never play hold places for longer.

**Fix.** The connection tells the two apart. A client that only collects masters asks for the next on the same connection, or closes it. A slow player keeps it open and quiet.
So a booking lasts 3 s, and 0.75 s only once its connection has closed or has asked for another master.

**Cost.** Many addresses that each fetch a master and keep the connection open can get newcomers refused for 2 s, until their bookings have lapsed and count for little. That is reasoned, not measured.

**Test.** `SessionTable.SlowNewcomersDoNotOverfillAnEdge` had the same counts in virtual time, and now admits 17.
