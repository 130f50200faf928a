# A ceiling stopped Shaka Player

**Found by:** the review of release 5c03064.

**How it showed.** Under a ceiling below every variant that it could play, Shaka Player failed with error 1002 or froze, and newcomers did not start.
One audio-only variant on any watched channel was enough, as the automatic ceiling goes down to the site's lowest rung.

**Cause.** Playlists carried the ceiling as `mb` in `CMSD-Dynamic`. Shaka Player takes that for a hard limit.

**Fix.** The ceiling has a key of its own, `tidewave-ceiling`, which no player obeys. Lowering never needed the player's help.
Dropping the figure altogether would have left the outside check with a poll of each edge's metrics, which cannot say what held for one reply.

**Test.** `Serving.ACeilingLowersSessionsByWhereTheyBeganNotWhereTheyPlay`. With real players, Shaka Player now plays on under such a ceiling.

**Cost.** A player that read `mb` no longer picks a lower variant by itself. It gets the same lower segments.
