# Pictures that paused for over 30 s were listed twice over

**Found by** an independent tester (a model). No picture came for 45 s while the sound played on. The video listed 16 s of gaps, and then a segment of 48 s that began where they did. By its lengths it stayed 16 s behind the sound.

**Cause.** A segment that was long, and not late, might overlap gaps by any amount, and nothing took the surplus out again.

**Fix.** Pictures with timestamps may overlap gaps by 1 s at most. Otherwise the segment is refused, and gaps fill the rest of its time. Listing it after a discontinuity was considered, but the sound has no such time to go with it.

**Test.** `Holes.InThePicturesAloneAreNotListedTwiceHoweverLong`.

**Cost.** The pictures of that one segment, from just before and after the pause, are lost (`late-or-gone`). DASH still skips the time that has no pictures, with its sound.
