# A snapshot of another history could leave old settings in force

**Found by:** a design review.

**How it showed.** By reading. An edge or router would go on treating a paid channel as free.

**Cause.** Nodes notice new stored settings by their version, which is a position that two histories can share. The check of a snapshot compared only events.

**Fix.** A snapshot whose settings were last changed at a position that the node has reached must have the node's settings. Otherwise it is a fork.

**Tests.** `Lineage.*`.

**Not chosen.** Comparing the histories' names would also refuse a timeline that has only been named anew, as by a restore from a newer backup.
