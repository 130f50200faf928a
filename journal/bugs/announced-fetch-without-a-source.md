# A shield crashed when bytes that it had evicted were announced again

**Found by:** an independent tester (a model) that read the code for [announcements](../announcements.md), before any release had them.

**How it showed.** A slate looped, so the same bytes came again after the shields had evicted them. With a pause of 0.1 s, the announcement and the listing arrived in one turn of the loop. Both shields died of a segmentation fault, in three of three runs. Without repeated bytes, none did.

**Cause.** An announced fetch asks nobody if the origins have been asked for those bytes before, and fails in the next turn. If it was listed first, it went on to choose its *next* source, by looking at the last of none.

**Fix.** A fetch that has asked nobody asks its first source when it is listed.

**Test.** `AnnouncedFetch.OfEvictedBytesThatAreListedAtOnceAsksTheOrigin`, which crashes without the fix. The fault simulator had passed thousands of seeds, as its segments never repeat.
