# A DASH clip lacked a last segment of a few frames, and its ad cue

**Found** from a lead in [the open bugs](../open-bugs.md), in virtual time.

**How it showed.** A packager cuts a segment short at a splice. If a clip ended with a segment of 0.2 s or less, its MPD had neither that segment nor its cue.

**Cause.** So short a segment belongs to the interval of the next one, and the clip had no next one.

**Fix.** In a clip, the last interval takes in the short segments after it, if all its tracks run on to within 0.1 s of their end. Live MPDs are unchanged.
A short segment that follows a discontinuity, or is the clip's only one, still has no interval.

**Test.** `Mpd.AClipThatEndsInASegmentOfAFewFramesHasItAndItsCue`.

**Cost.** Each interval of a clip looks at one more slot.
