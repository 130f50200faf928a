# After an upgrade, a late variant gave its ladder a discontinuity too many

**How it showed.** The last release's ingest and this one were run in one process on varied broadcasts, with the leader changing from one to the other. 14 of 4,000 had a kind of fault that neither has alone.

**Cause.** In those that were traced, a rendition had joined with numbers of its own under the last release, which took it to lag and spliced it with other times. This release trusted that place.
So the rendition's next discontinuity went into its ladder's rows too.

**Fix.** A feed that an earlier release noted, and that is behind by three quarters of a segment, is doubted from its next playlist. If it began late, it leaves its ladder at its next discontinuity, with the right time.

**Test.** `Joiners.OneFromBeforeAnUpgradeAddsNoDiscontinuity`.

**Cost.** A variant that truly lags so far at the upgrade has no stand-ins until it catches up, or its run ends.
