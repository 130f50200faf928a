# A range's playlist could take back its last entry

**Found by:** a search for another seed of [`range-runs-over`](range-runs-over.md), among uneven broadcasts whose timestamps run on through discontinuities.

**How it showed.** A rendition of a range listed numbers 2 to 19, and later 2 to 18. That breaks promise 3. It showed on seeds 20,239, 24,471, 44,205 and 46,197, of roughly 7,000.

**Two causes.**

- A track's end was found by discontinuity sequence, and then moved back by two later rules. Each rule had to guess what might have been listed before. Seeds 20,239 and 46,197 went with those rules.
- A track that is cut like the lead ends at the lead's number. While it lacked that number, its newest slot said whether it was cut alike, and its next slot could say otherwise.
  That mattered for a range that ends at a discontinuity which the track had one number sooner (seeds 24,471 and 44,205).

**Fix.** Each lead gives a cut: how far it had come when the first of them reached the range's end. A track's end is the furthest that any cut gives it, and no step moves it back.
Whether a slot lies before a cut depends only on slots that came before those two. Cuts only move on, so the end only rises. A cut at a discontinuity goes by place, and never by number.

**Wrong guess.** The rules that moved the end back were taken for the only cause. With them gone, two of the four seeds still failed.

A sweep then showed a second wrong guess, in 2 of about 20,000 broadcasts. A lead's cut counted even if its slots had been held for its late tag, and so it moved an end that was already final. Now only what could be listed counts.

**Tests.** `UnevenBroadcasts.NeverTakeAnEntryBackFromAGrowingRange`. All uneven broadcasts now also demand that a listed entry keeps its discontinuity sequence.

**Cost.** One search in each track for each lead, where there was one for the furthest lead. A track that is cut like the lead needs no search. It was not timed.
