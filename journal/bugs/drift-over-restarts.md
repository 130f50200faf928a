# Audio and video drifted apart at each restart or takeover

**Found by:** the review of release 5c03064.

**How it showed.** Video had 2 s and audio 1 s. After three restarts the next run began at 12 s of the video playlist, and at 15 s of the audio playlist.

**Cause.** Up to half a segment was forgotten at each period's end, and it was always the same family's.

**Fix.** Each family carries what it falls short by, and fills it when that passes half a segment. At a takeover, a segment that lies across the start is taken
if that brings the family nearer to the others, and one that lies across the end is left out on the same terms.

**Test.** `Alignment.AudioAndVideoDoNotDriftApartOverRestarts`. It failed without the fix.

**Cost.** A filler at some restarts that had none.
