# `add edge` could not make a site with a `url`

**Found by:** an independent tester (a model).

**How it showed.** Without the site's table, `add` refused an edge that routers could not reach. With it, the file was refused for a site that had no edge.

**Cause.** Each check is right, and the two changes could not be made in one step.

**Fix.** `add edge --site-url` writes both. Allowing a table with no edge was rejected, as a mistyped site's settings would then be ignored. So the finder's script, which tries only the two old orders, still fails unless it gives the option.

**Test.** `operator-folder.test.mjs`: "an edge can begin a site that has only a url".

**Cost.** None.
