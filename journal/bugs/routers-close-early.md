# Routers closed idle connections after 3 s

**Found** by an independent tester (a model) of the core. The manual promises 75 s on every port, and a proxy that relies on it can lose a request that crosses the close.

**Cause.** The short time kept a crowd's connections, which browsers never use again, from filling a router's memory. It applied with no crowd too.

**Fix.** Routers keep connections for 75 s. Only a loop with over 4,096 closes idle ones early, and never a trusted proxy's.

**Tests.** `ServerTest.KeepsIdleConnectionsOnlyBrieflyWhileItHasMany`, and "a router keeps an idle connection" in `tests/end_to_end/routers.test.mjs`.
