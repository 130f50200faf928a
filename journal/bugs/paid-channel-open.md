# A channel with keys for access tokens was open to all

**Found by:** the review of release 5c03064.

**How it showed.** With `entry_public_keys` and `entry_audience` but no `require_entry`, `check` passed, and a forged token got 200.

**Cause.** Settings were checked one at a time, so nothing related two.

**Fix.** The file is refused if a table has an `entry_` setting, does not state `require_entry` itself, and reaches no channel that has it.
Letting keys imply it was dropped: keys under `[channels]` that only some channels use are a sound setup, whose free channels would close.

**Test.** `safe-defaults.test.mjs`, "settings for access tokens...".

**Cost.** Such a file needs one more line before the upgrade. A table whose name differs from a channel's only in case [closes that channel](../safe-fleet-defaults.md).
