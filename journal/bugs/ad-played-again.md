# An ad that was played again was cut off

**Found by:** a tester of packagers and players, and a tester of the core.

**How it showed.** With no fault, an ad that was listed a second time lost every segment beyond the packager's window, and beyond 12. Playlists got an untrue 409, "listed twice".
Uploading the files again did not help. A ring of names that came round to equal bytes stopped for good.

**Cause.** Old bytes were allowed only while the discontinuity was in the playlist at hand, and a new upload of equal bytes counted as used up.

**Fix.** `repeats.cc`. A feed remembers its *replay*, which begins at a discontinuity and lasts until the packager uploads new segments as it lists them.
Equal bytes also count if they were uploaded just as the segment was finished, by the playlist's own copy. Remembering only the discontinuity would have been
simpler, but would have given a ring [the last turn's bytes](last-turn-of-a-ring.md) long after it.

**Test.** `FileNames.AnAdThatIsPlayedAgain*` and `ARingMayComeRoundToTheSameBytesButOnlyByAnUpload`. They failed without the fix.

**A second fix.** A tester of the fixes to ingest joined an ad in progress, and later played it whole with only its start uploaded. The rest was lost, which it had not been before.
A replay now also begins where new names lead up to one that has stood at a discontinuity. `AnAdThatWasJoinedInProgressMayBePlayedWhole` failed before.

**Cost.** Elsewhere, an old name that follows a new upload with no discontinuity between needs an upload too: it looks like a ring's.

**A third fix.** Of an ad that was longer than the packager's window, only the start was kept beyond 10 minutes. Now the discontinuity that ends it marks all segments since the one before,
if that is within 5 minutes. `Keeping.AnAdThatIsLongerThanThePlaylist*` failed before. A short part of the programme is kept too, so a channel with many breaks may use its whole quota of 1 GiB.
These files are the first to go, and a `take-down` or a short `retention` frees them as before.
