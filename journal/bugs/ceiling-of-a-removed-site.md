# The ceiling of a removed site could not be lifted

**Found by:** a tester of the operator's tools.

**How it showed.** After `ceiling site-1 600k` and `remove site-1`, that site's sessions played on elsewhere, lowered. `ceiling site-1 0` said that no edge has that site.

**Cause.** The command checked the name against `cluster.toml` alone.

**Fix.** For a name that the file lacks, lifting is left to the origin, which refuses with the same words unless an operator's ceiling has that name. So a typing error still fails.

**Test.** "the ceiling of a site that was removed can be lifted" in `tests/end_to_end/operations.test.mjs` failed without it.

**Cost.** None. A new ceiling still cannot be set for a site that is gone.
