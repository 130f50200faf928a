# A backup that cut its audio differently had no audio, or no video

**Found by:** the review of release 5c03064.

**How it showed.** The main cut all at 2 s, and the backup had audio of 6 s. After the takeover the audio froze for 30 s and then listed only gaps, with 409.

**Cause.** Both tracks were in one family, which was checked only where a segment and a row had the same position. These had none in common.

**Fix.** A run that stands by is checked at each playlist, by lengths and media time, and audio or subtitles that differ get a family of their own before the
takeover. A first fix checked only at the first row, and missed subtitles whose first segment came after the takeover. See [lining renditions up](../lining-up.md).

**Test.** `Alignment.ABackupMayCutItsAudioDifferently`, and the settings `backup` and `settings` of `Named/Varied`. It failed without the fix.

**Cost.** Variants that a standby cuts differently from each other are not spliced under the main either.
