# In a ring of names, a lost segment got the next turn's bytes

**Found by:** the random packagers of `RandomNames`, written after the testers' finds in rings.

**How it showed.** In a short ring, a lost segment was still awaited when its name was uploaded for the next turn. Viewers got that segment early, and not in its own place.

**Cause.** Any new upload filled the oldest entry of its name.

**Fix.** A feed notes after how few segments a name has come again with new bytes. An upload that is due for that next turn, less half a segment, is not this one's.

The same test found three faults in the fixes just before. One late upload made a ring forget how far ahead it is uploaded. In the first turn of a ring that is uploaded ahead,
a replay never ended. And an ad that was uploaded again at another origin made a roaming packager seem to send copies.

**Test.** `RandomNames.EachEntryGetsItsOwnBytes`: rings and ads, uploaded ahead or not, to one origin, to any or to all, with late and lost uploads.
It failed in 25 of 200 seeds before these changes, and in none of 1,500 after.

**Cost.** In a ring, an upload that is nearly a whole turn late is refused.

**What is left.** Until a name has come round once, nothing shows a ring, so the next turn's upload looks like a late one.
