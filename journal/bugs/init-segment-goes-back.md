# An unnamed run went back to a dead process's init segment

**Found by:** the last check of the promises, in recorder seed 901006. It was `unnamed-init-goes-back`.

**How it showed.** A process uploaded its init segment to one origin and died. The next uploaded its own to another, and sent each request to any origin. Its first four segments were listed with its own, and the fifth and sixth with the dead one.
A replay of those uploads, with no fault, showed it in 8 of 8 cases, also on d0976cb, and in 0 of 4 on 5c03064.

**Cause.** The dead upload came within the 2 s in which the run must have been making its first segment, so it counted as the run's. That did no harm while time ordered the two.
Then another rendition's fourth segment came 819 ms after its playlist, by another route. That is a sign of copies, and among copies each route has a say.
The dead upload's route had brought no other, and its first playlist had been the run's second. So it passed for a copy that had replaced the content at the second segment.
A retry is such a sign too. Where both uploads were for the first segment, the route's number or the segment's route decided, so real copies could get the dead one from the start.

**Fix** (`History::is_left_behind`). Of two contents that came before an unnamed run's first playlist, the earlier has no say, if it came before any copy can have listed a segment.
Each playlist may show a copy to be further ahead, and the earlier content then counts again. That is what the first two attempts lacked.

A new generator leaves a dead init segment at one origin, 0.1 to 2.5 s before the run's own. The run roams with late, retried or lost requests, or sends lossy copies.
The last column is `Rotations` with lossy, unnamed copies, where the earlier upload can be the later content.

| Tried | Wrong in 4,000 of the new broadcasts | Wrong in 15,000 rotations |
|---|---|---|
| Nothing | 455 | 4 |
| A run never goes back to an init segment that came before its first playlist, and before every upload of the one that it uses | Not run | `Rotations` and `RareRotations` fail |
| The same, only while no copy has shown | Not run | Three cases of `RareRotations` fail |
| A route's first playlist keeps the bound that time has given its uploads, and a tie goes to the later upload | 83 | Not run |
| That, and no going back to an upload whose first segment has been published with another | 17 | 6 |
| Whatever came before any copy had listed a segment is for the first, and a tie goes to the later upload | 0 | 42: a copy that is a moment ahead has lost its first playlist |
| The same, only for a route that has listed something | 17 | Not run in full |
| The fix | 0, and 0 in 8,000 | 3, with [another fix](held-playlist-hides-a-copy.md), and no new seed |

**Cost.** None in 3,000 fresh seeds of each of the 16 settings of `Rotations`, or in 1,500 of each of 15 rough ones. Of the new broadcasts' segments 97% are listed right, in place of 85%.
Among 1,000 [crash loops that read their playlists back](unnamed-crash-loops.md), on a bad link, one segment that had been refused is now listed with a dead process's init segment, as its own was lost (`unnamed-init-in-doubt`). 400 fewer are refused there.

**Tests.** `RoamingPackager.*`: the replay and the generator. Both failed without the fix.
