# A slate was listed after all three origins had deleted it

**Found by:** the review of release 5c03064.

**How it showed.** A backup listed its slate while it stood by, took over, and listed it again 80 s later. The playlist got 200, and viewers never got the segment.
The same followed `take-down` and `allow`.

**Cause.** Two rules disagreed. Origins stopped keeping a file once a cell had been given it, published or not. Binding assumed that the timeline kept it for `retention`.

**Fix.** One function, `is_kept`, answers both: what a playlist may still name is kept, and what is not kept cannot be named. A file that was given to a segment is kept
for `retention`, or ten minutes if that is less. A take-down ends that for all but slates.

**Test.** `Keeping.ABackupsSlateIsThereWhenItTakesOver`, `ASlateOutlastsATakeDown` and `ATakeDownFreesTheSegmentsAndTheyCannotBeNamedAgain`. `KeptFiles.*` repeats files of any age
on origins that delete. The ingest rig deletes as origins do, so any ingest test fails if a deleted object comes into use. The simulator checks twice a second that each listed object has two
synced copies. Its matches ended before origins delete anything, so one in sixteen now goes on, and a planted bug shows that this is enough.

One older test asserted that an unlisted file is deleted while its run lives. It now asserts that the file stays, and goes within seven minutes of a restart.

**Cost.** Up to ten minutes of each backup's segments on each origin's disk.
