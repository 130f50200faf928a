# An edge that was away while all its shields were rekeyed never caught up

**Found by:** independent testers (models), twice. It was part of the known issue `away-while-all-shields-change`.

**How it showed.** An edge was down while both shields' hosts were rekeyed. `apply` said that it would get the settings when it returned, but it stayed unready.

**Cause.** A call is signed for its receiver's key, so the shields answered 401, and the new keys come only in their timeline.

**Fix.** An edge or router that is not ready calls a shield every 2 s. If that gets 401, it asks for the last edition as a host that enrols does, with a proof that names no receiver, and checks the operator's signature.
Fetching it whenever a node is unready was rejected: with the origins down, every edge would fetch up to 2 MiB again and again.

**Cost.** One small call every 2 s from each node that is not ready, or is drained.

**Test.** "An edge that was away while both shields were rekeyed catches up", in `tests/end_to_end/apply-faults.test.mjs`.

**Left.** The proof can be used again by whoever reads it, so it is sent only under mutual TLS. And an edge whose shields have all been removed knows nobody to ask.
