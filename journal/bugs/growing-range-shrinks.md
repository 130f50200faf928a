# A range's playlist can take back its last entry

**Found by:** a search for another seed of [`range-runs-over`](range-runs-over.md), among uneven broadcasts whose timestamps run on through discontinuities.

**Open,** as `growing-range-shrinks`. The cause has not been traced.

**How it shows.** A rendition of a range lists numbers 2 to 19, and later 2 to 18. That breaks promise 3. It showed on seeds 20,239, 24,471, 44,205 and 46,197, of roughly 7,000 that were played before a time limit.

**It is not new.** Three of the four fail alike on 1c401d25. Seed 24,471 passes there. Whether the later change to `timeline/clip.cc` causes that one, or a change to expiry only makes the seed play another broadcast, is not known.

**Test.** `UnevenBroadcasts.NeverTakeAnEntryBackFromAGrowingRange`.
