# Edges refused new sessions after a cold start

**Found by** an independent tester (a model) of the core.

**How it showed.** All origins and shields restarted. A player began a new session at one edge, and got 403 from another, which had yet to hear the shields. That happened in 12 of 12 restarts.

**Cause.** A cold start now [renames the history](sessions-outlive-a-restore.md) under running edges. An edge took every name but its own for an older one.

**Fix.** It refuses such a session only after a refresh that began after the request, as it does for stored settings.

**Test.** `Expiring.AnEdgeThatHasMissedARenamingRefusesOnlyTheOlderSessions`.

**Cost.** An older session gets its 403 one refresh later. The [limits on such waits](playlist-refused.md) apply, so in a crowd some get 503 first.
