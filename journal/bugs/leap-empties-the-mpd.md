# Leap empties the MPD (open)

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it shows.** If a feed's timestamps leap by minutes, the MPD loses the period that viewers are playing, and they freeze.

**Likely cause.** `first_needed_live` counts the leap's long slot and gaps as the live window, though no MPD lists them.

**Fix.** None was tried.

**Test.** `Mpd.KeepsWhatItListedBeforeALeap`, as an expected failure. It shows the likely cause on a timeline, with no client.
