# A redirect admitted to a paid channel long after its token had expired

**Found by:** a tester of packagers and players.

**How it showed.** A token with 3 s of life was shown to a router. The redirect's `grant` then began sessions for 218 s, as each further redirect renewed it.

**Cause.** Every grant was written with a full minute.

**Fix.** A grant expires no later than the token or the grant that it stands for.

**Test.** `routers.test.mjs`, "a redirect admits to a paid channel no longer than its token does".

**Cost.** A token that expires between the router and the edge gets 403.
