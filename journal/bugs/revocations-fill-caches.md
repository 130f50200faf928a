# Revocations took 32 times their stated memory

**Found by:** an independent tester (a model) of the origins.

**How it showed.** With 1,000 names in each request, shields of 512 MiB died together at 1.3 million revocations, which are 16 MB.

**Cause.** Such an entry copied nearly all 1,024 buckets, and a cache keeps its last 32 states.

**Fix.** A bucket's last 64 changes lie in a small array of their own, and are then folded in. So successive states share the buckets. A snapshot folds them all, and so has its earlier form.

**Tests.** `Restrictions.SuccessiveStatesShare*`, `Restrictions.ANodeThatTakesSnapshots*`.

**Not chosen.** Bounding the replica's states by bytes, which was the first plan. Read barriers and waiting playlists keep states too, and each would need a bound.

**Cost.** A lookup searches two arrays.

With 1.9 million revocations the largest cache now had 127 MB, in one run. The tester had seen 770 MB.
