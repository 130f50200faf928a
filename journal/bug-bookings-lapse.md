# A test of admission failed once on a starved machine

**Found by:** a developer, in one run of `edge-sessions.test.mjs` at a load of about 100.

**How it showed.** Of 40 newcomers at an edge with 17 places, none was refused, where 23 should be.

**Cause.** A place is booked for 0.75 s until the newcomer asks for a playlist, so that asking for masters keeps nobody out. If the test's own process stands still for longer after the first masters, all 17 bookings lapse unused,
later ones count for less, and the 23 who wait are admitted. With a pause of 0.9 or 1.2 s put into the client, all 40 were admitted, and with 0.6 s, 17. That run was of a build without the two changes that were suspected.

**Nothing was changed.** A longer booking would let clients that never play hold places for longer. [The manual](../docs/sessions.md#admission) now says that slow newcomers can overfill an edge.

**Test.** `SessionTable.SlowNewcomersDoNotOverfillAnEdge`, marked as `bookings-lapse`, has the same counts in virtual time.
