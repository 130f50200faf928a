# A player was left at an edge's own address

**Found by** CI, once.

**How it showed.** In `players.test.mjs`, Shaka Player began at the site's name but was asking `127.0.0.2`. When that edge was killed it stopped with error 1002.

**Cause.** Its URLs had no `via`, so it was redirected as a newcomer. An edge sends on a newcomer who would have to wait, and on one machine the target is an edge's own address.
So the player lost the name's other address. Moves already took the name into account. The log does not say which limit made it wait.

**Fix.** Where edges on one machine share a port, a newcomer who came by a name is held or refused, as in a site of many machines that has only a `url`.

**Test.** `Redirecting.ANewcomerWhoCameByASharedNameIsNotSentToAnAddressThatDiesWithItsEdge`.

**Cost.** A full edge of such a site refuses these newcomers, though its neighbour may have room. `tidewave init` gives each edge its own port, so its clusters are not affected.
