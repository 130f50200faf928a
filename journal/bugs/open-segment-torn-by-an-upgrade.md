# An upgrade tore the open segment of a low-latency event's sound

**Found by** an independent tester (a model). After an upgrade from 0.4.0 in mid-segment, the sound's playlist got 409, and push exited with 1, though every byte had come.

**The cause.** A whole segment closes its parts only if its `Decoding` equals theirs. That holds what was *read* from the init segment, too, and 0.5.0 reads more than 0.4.0 did. Any release that reads media better would do the same.

**The fix.** Only the init segment and the keys are compared, and the segment is listed with its parts' `Decoding`. The next segment has the new one.

**Test.** `ASegmentThatWasOpenAtTheUpgradeClosesWhole` finishes the segment that is open in the stored folder of 0.4.0. It got 409 without the fix.
