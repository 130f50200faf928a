# In a site of nine edges or more, one overloaded edge was never relieved

**Found by:** the review of release 5c03064.

**How it showed.** An edge whose viewers had nowhere to go logged "viewers are about to stall", and no ceiling came: 40 of 40 seeds of `halve-one-of-many`.

**Cause.** The governor wanted a third of the site's edges to be strained.

**Fix.** One is enough, since "strained" already means that moving will not do. Late fills still need a third.

**Test.** `Governor.OneEdgeWhoseViewersHaveNowhereToGoLowersALargeSite`, and `halve-one-of-many`.

**Cost.** One edge can lower its whole site, for as long as it is in trouble.
