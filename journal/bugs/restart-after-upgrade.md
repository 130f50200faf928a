# A restart on the same input was not seen after an upgrade

**Found by:** the review of release 5c03064.

**How it showed.** An unnamed packager stopped before the upgrade from 919eca0 and began again after it with the same bytes. It got 200, and nothing was listed until it had passed its old length.

**Cause.** The upgraded notes had no last playlist for any route, so the numbers could not be seen to go back.

**Fix.** They have one for each origin, which stands for every address.

**Test.** `StoredFormat.ARestartOnTheSameInputShowsAgainstTheOldIngestNotes`.
