# A take-down freed no file that had never been listed

**Found by:** a tester of the core.

**How it showed.** A channel whose playlists never came filled all disks. After `take-down` they stayed full for 10 minutes, and for good if no other channel had an event.

**Cause.** A file that no playlist had listed was kept until its name lapsed. And with no event and no deadline no entry was made, so the stream clock stood and nothing lapsed.

**Fix.** A take-down also ends the keeping of unlisted files from before it. The clock goes on while any name is remembered.

**Test.** `Keeping.ATakeDownFreesFilesThatWereNeverListedAlsoOnAnIdleCluster` and `UnlistedFilesLapseOnAnIdleCluster`. Both failed without the fix.

**Cost.** After `allow`, a file that was sent ahead of the take-down and never listed must be uploaded again. An idle cluster makes an entry every 5 s while it remembers a name.
