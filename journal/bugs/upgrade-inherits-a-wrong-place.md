# After an upgrade, a late variant gave its ladder a discontinuity too many

**Found by:** a developer (a model), in sweeps of simulated broadcasts.

**How it showed.** The last release's ingest and this one were run in one process on varied broadcasts, with the leader changing from one to the other. 14 of 4,000 had a kind of fault that neither has alone.

**Cause.** In those that were traced, a rendition had joined with numbers of its own under the last release, which took it to lag and spliced it with other times. This release trusted that place.
So the rendition's next discontinuity went into its ladder's rows too.

**Fix.** A feed that an earlier release noted, and that is behind by three quarters of a segment, is doubted from its next playlist. If it began late, it leaves its ladder at its next discontinuity, with the right time.

| Upgrades, 2,000 of each, before the fix | With a kind of fault that neither has alone | With a listed entry that changed |
|---|---|---|
| From the last release, one change of leader | 9 | 0 |
| The same, with up to five changes | 12 | 0 |
| From this release's first build, with up to five changes | 0 | 0 |

Five of the nine were traced, and all had that cause. The fix ended the extra discontinuities of the three that had them. Eight still count: five for a variant that is now apart from its ladder,
where the last release went on splicing it wrongly, one for subtitles that were already listed in the wrong period, and two for gaps that slide out of a 20 s window unlisted, which only `format` 4 mends.
The twelve were not traced: in them the last release leads again, with notes that it only partly reads.

**Test.** `Joiners.OneFromBeforeAnUpgradeAddsNoDiscontinuity`.

**Cost.** A variant that truly lags so far at the upgrade has no stand-ins until it catches up, or its run ends.
