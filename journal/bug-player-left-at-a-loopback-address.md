# A player was left at an edge's own address

**Found by** CI, once. It is open.

**How it showed.** In `players.test.mjs`, Shaka Player began at the site's name but was asking `127.0.0.2`. When that edge was killed it stopped with error 1002.

**Likely cause, by reading only.** A newcomer who would have to wait is redirected (`MasterHandler::turn_away`), and on one machine the target is an edge's own address. So the player loses the name's other address.
Holding such a newcomer, or not sending one who came by a shared name to an address that dies with its edge, has not been tried.
