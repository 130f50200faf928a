# A shield's old disk made its file the newest

**Found by:** an independent tester (a model) of the latest fixes.

**How it showed.** One shield restarted with an older `cluster.toml`. Within a minute joined edges served a paid channel free.

**Cause.** [The order of files](joined-edge-goes-back.md) took any change at a shield that had had the newest for a step forward.

**Fix.** Only a reload shows which file came later. A shield that starts with another file just stops counting as a holder, and only the last holder's start changes the newest.
Nor does that one, if its file is among the last 256 that were the newest before. Such a list alone would miss files from before the first invitation, which nothing tells from new ones.

**Test.** `Joining.AFileFoundAtAStartIsNewestOnlyOnceNoShieldHasTheLast`.

**Cost.** A file that is rolled out by restarts by hand reaches joined edges after the last shield's, or after `tidewave reload`.
