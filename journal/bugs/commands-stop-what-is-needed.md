# Commands stopped a node that the stream needed

**Found by:** the review of release 5c03064.

**How it showed.** A refused `replace-origin` had already stopped the origin. Another stopped the only origin that both others
reached. `drain` took the last working shield. `restart` took origins in a new order, and stranded one.

**Cause.** They stopped before they validated, and asked only whether each other origin was ready.

**Fix.** `ops/control/spare.h` decides whether a node can be spared: the two other origins must be whole, in contact with each other and
able to write, unless they only wait for the one to be replaced. `replace-origin` checks the edit and the ports, writes the files,
and only then stops. `restart` takes first the origin that can be spared, and a node refuses it if the origins' order has changed.
Sorting origins by name would have changed the order of clusters with other names.

The first version took position 0 for an empty folder. That missed two empty origins beside the only whole one, and an empty
one that had caught up. An origin now says that its folder is empty, and then gives no advice to replace another.

A second reader found that an origin which the third waited for could be restarted or replaced while it published with the second. That stopped the stream, and is now refused.
So is a `restart` of an origin that reaches only one peer: it would wait for the other, and a packager that knows only it would be cut off.

**Test.** `ops/control/spare_test.cc`. `safe-commands.test.mjs`: "cannot succeed stops nothing", "could not join again", "the last shield or edge" and "origins in
another order".

**Cost.** None.
