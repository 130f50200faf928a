# Stored settings failed open

**Found by:** a design review.

**How it showed.** A channel had only `entry_audience` or `entry_public_keys` stored, and was paid by `[channels]`. A reload that turned that default off made it free, though a file that said the same would be refused. Settings that an edge could not read, as from a later release, were ignored.

**Cause.** Only the origin that took them checked them, against its file of that moment.

**Fix.** Each edge checks them again with its own file. If one is unknown or malformed, or they guard nothing, the channel gets 503 and `status` is critical. Other conflicts with the file admit nobody, and so close nothing.

**Test.** "a reload that leaves stored keys guarding nothing closes the channel" in `paid-access.test.mjs`, and `StoredSettingsAtEdge.ThatCannotBeUsedCloseTheChannel`.

**Cost.** Edges must be upgraded before a later release's new setting is stored.
