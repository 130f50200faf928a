# The token of one order was good for any order, for ever

**Found by:** the review of release 5c03064.

**How it showed.** A stolen origin kept the token of a `reload`. After `rekey` and a rebuild, it ordered a `take-down` there.

**Cause.** The token signed only the node's name.

**Fix.** It signs the name and the whole order, which holds the process's random incarnation and a ticket that counts once.
A node takes no other form, whatever `format` says: a thief can always get the old form, by posing as an old node. The command
still uses the old form for a node that offers no ticket, as `restart` must reach those.

**Test.** `operations.test.mjs`, "the token that one edge is shown". Its earlier form asserted the fault, as its proof that
the token had been caught: it had to command a restarted node.

**Cost.** A command of 5c03064 cannot give orders to a newer node.
