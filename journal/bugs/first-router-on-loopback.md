# A fleet's first router listened on loopback

**Found by:** the review of release 5c03064.

**How it showed.** `add router` on a fleet that began with none gave a router that nobody could reach, without the hosts file's
`[router]` settings.

**Cause.** The table was left out while there was no router.

**Fix.** It is always written. In an older file `add` gives the router the edges' `listen`, and `check` refuses a node on loopback
whose host is elsewhere.

**Test.** `ops/control/upgrade_test.cc`.

**Cost.** None.
