# Strangers' held requests took all of a stale edge's connections

**Found by:** an independent tester (a model) of the latest fixes.

**How it showed.** With the channel API on and two origins down, one client with no token filled every descriptor, and a paying viewer of a replay got no answer.

**Cause.** [Refusals that wait for settings](stale-node-refuses-viewers.md) were neither rationed nor counted.

**Fix.** Each loop holds 32. Further ones are redirected or get 503 at a stale edge, and get their 403 at once at a current one.

**Test.** `StoredSettingsAtEdge.AreAwaitedByOnlyAFewStrangers`.

**Cost.** Under such a flood a viewer of a newly stored key has to ask again.
