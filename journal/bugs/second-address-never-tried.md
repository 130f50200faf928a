# A name's second address was never tried

**Found by:** an independent tester (a model) of the core.

**How it showed.** A node never reached a peer whose name had two addresses, of which the first dropped packets.

**Cause.** The client went on only after an error, and the pool began each dial afresh after 1.5 s, at the first address.

**Fix.** An address that is silent for a second goes last, for this connection and for later ones. After one round each gets TCP's own time, so a lossy address beside one that refuses still works.

**Tests.** `ResolverTest.ACallReachesANamesSecondAddress*`.

**Cost.** None for a name with one address.
