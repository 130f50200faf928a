# An event stayed open for a day after its encoder had ended

**Found by:** a review of 0.5.0's promises, and an independent tester (a model) with real ffmpeg.

**How it showed.** By the SRT recipe, the sender hung up and the operator stopped push. Push exited with 0 and no warning, and the event stayed live.
So it did if one of two `sources` had died with no marker, or an encoder under push lived on after its marker.

**Cause.** Push dropped a failed encoder's marker, and the next start only listened. The warning looked only at that last start. The origins waited for every source's marker with no limit.

**Fix.** Push keeps the last playlists until a later run lists something, and passes their markers on when it is stopped. It [tells the origins how its encoder ended](../vouched-ends.md), and a marker in doubt counts after ten minutes without uploads.

**Tests.** `HeldMarker.*`, six cases of `AllSourcesEnd`, and one of `all-sources-end.test.mjs`.

**Cost.** A sender that hangs up for over ten minutes comes back to a new event, unless `operator_ends` is set.
