# A splice just after a cut got two discontinuities

**Found by** an independent tester (a model) of the clients.

**How it showed.** The video had its tag at 16.1 s, and the audio at its next cut, 18 s. All playlists got two discontinuities.

**Cause.** Cuts within 100 ms count as one, so the audio from 16 s entered the new period. Its own tag then began another.

**Fix.** A segment stays before the tag if it begins nearer to another track's last cut before that.

**Test.** `Splices.OneJustAfterACutIsOneDiscontinuity`. The tester's script passes.

**Cost.** A look at each track, only at a discontinuity. It was not measured.
