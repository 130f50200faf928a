# A site whose edges were all stale or draining held no floating address

**Found by** an independent tester (a model) of the operator's tools, by reading.

**How it showed.** With the shields out of reach, no machine answered at the site's addresses, though its edges would have held playlists, served replays or redirected to a fresh site. The same happened when the last edge beside a drained one died.

**Cause.** keepalived tracked `/readyz` with no weight. By its manual, a failure then puts the instance into the fault state, whether or not another machine can take over.

**Fix.** It tracks two things. `/livez` fails when the node hangs or its port is closed, and only that is a fault. A failing `/readyz` lowers the priority below that of every ready holder.
`preempt_delay 3` would have delayed that move too, so `rise 4` now makes a returning node wait instead.

**Not chosen.** A weight alone would leave a dead edge's machine its address beside stale ones. Probing the viewers' port would move addresses whenever a crowd fills the listen queue.

**Test.** `tests/end_to_end/floating-addresses.test.mjs`, with keepalived 2.2.7 in network namespaces.

**Cost.** One more `curl` a second on each machine. When a whole site goes stale or fresh, its machines notice up to a second apart, so an address can move there and back. Existing machines need their `keepalived.conf` printed again, after the upgrade.

## A killed site looked silent

Found by an independent tester (a model): with both edges of a site killed, Shaka Player froze for 9 to over 17 s, and not at all in a site with only a `url`.

**Cause.** No machine held the addresses, and each dropped its refusals for ever, to bridge a takeover that would not come.

**Fix.** A failing `/livez` now gives the lowest priority, in place of the fault state. Refusals are dropped only for 2.5 s from the first of a run, which a takeover fits into. So a killed site refuses a player's second or third SYN.

**Not chosen.** Counting from the node's death would refuse sooner, but needs the admin port, which existing configurations do not give the script.

The test checks the refusal. No real player was run against it.
