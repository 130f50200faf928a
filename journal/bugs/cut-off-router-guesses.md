# A router that had lost the shields sent newcomers to a dead edge

**Found by:** the outside check, in a soak: 13 of 91,341 redirects, up to 3.1 s after the edge had died.

**Cause.** The router began to ask the edges only once its whole table had expired, and then gave each a second to answer. Until then every edge of the last table
counted, however old its own figures were. And an edge that refused the connection counted as much as one that could not be reached, so with no answer at all both were used.

**Fix.** It asks from a third of the table's lifetime on, and looks every 0.1 s. An edge that is being asked drops out when its last figures or answer are as old as
figures may be, which is 1.05 s. One that fails at once ranks below one that is silent. Full edges still count as full until the table expires.

**Tests.** Three of `CutOffRouter.*` in `src/router/router_test.cc` failed before. The case that was expected to fail now passes, in `routers.test.mjs`.

**Cost.** A pause of the shields of over 0.4 s makes each router ask up to 2,000 edges a second.

**What is left,** as `cut-off-router-guesses`, has no fix. Take a router that hears nothing from any node. Whether edge A hangs and B lives, or the reverse, it has received the same, so it answers the same.
Any redirect is then wrong in one of the two cases, and a 503 refuses a viewer for whom there is room in both. A stock player does not come back after a 503, so it redirects.
Such a router is not ready after 3 s, and its floating address or balancer leaves it.
