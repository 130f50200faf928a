# Another server at a former edge's address blocked `rotate everything`

**Found by:** an independent tester (a model) of the latest fixes.

**How it showed.** With every node stopped, the command refused for good, as a web server had the admin port of a joined edge that had left.

**Cause.** Whatever took a connection counted as a running node. That suits listed nodes, whose addresses are the operator's.

**Fix.** A joined edge counts only if it reports its own name and this cluster.

**Test.** "are not taken to be running when another server has their ports" in `joining-edges.test.mjs`.

**Cost.** One more round of questions.
