# Leap empties the MPD

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it shows.** If a feed's timestamps leap by minutes, the MPD loses the period that viewers are playing, and they freeze.

**Cause.** `first_needed_live` counted the leap's gaps as the live window, though no MPD lists them.

**Fix.** [Sealing asks where the MPD begins](../dash-timelines.md#gaps-and-the-mpds-window).

**Test.** `Mpd.KeepsWhatItListedBeforeALeap`. It shows the cause on a timeline, with no client.
