# Audio that returned in an ad was listed in the ad before

**Found by** `simulate_ingest`, in `numbered/own_numbers` 82010294.

**Cause.** The video had yet to show the second ad, so the audio's timestamps matched only the first, 30 s earlier. Timestamps outweighed dates except at a tag.

**Fix.** If timestamps point into a period that has ended, and the date agrees with the segment's number or arrival, they can only refine that date.

**Test.** `BroadcastsThatWentWrong.HaveNoFinding`.
