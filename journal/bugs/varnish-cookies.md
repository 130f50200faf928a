# The manual's Varnish cached nothing for viewers with cookies

**Found** by an independent tester (a model) of specifications and players. Twenty viewers cost 20 pulls.

**Cause.** Varnish's built-in `vcl_recv` passes them.

**Fix.** The recipe drops `Cookie` and `Authorization`. Both recipes also ignore a segment's query.

**Test.** The viewers in `cdn.test.mjs` now send a cookie and a query of their own.
