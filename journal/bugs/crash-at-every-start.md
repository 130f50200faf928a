# Five playlists killed two origins, and again at every start

**Found by:** the review of release 5c03064.

**How it showed.** Playlists of one channel, numbered from 0 and from 2^62, ended origins with SIGFPE. Any channel's key was enough.

**Cause.** The difference of the numbers fell below the lowest position, so a feed was left without a segment length. The division by it came from a stored deadline,
which each new leader met in turn.

**Fix.** `EXT-X-MEDIA-SEQUENCE` above 2^53 gets 400, and no length under 10 ms is divided by, which frees a stored cluster. A decision that throws
now fails its channel alone, and `take-down` needs none of that channel's notes to be sound.

**Test.** `Crashes.NumbersThatAreFarApartDivideByNothing`, `Bounds.AChannelWhoseDecisionsThrowStopsNoOtherAndCanBeTakenDown`, and the [random packager](../random-packager.md).

**Cost.** The limit on numbers. Microseconds since 1970 fit below it, and nanoseconds do not.
