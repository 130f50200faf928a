# Sound or subtitles were offered as the only variant

**Found by:** a tester of packagers and players.

**How it showed.** The first video came over 7 s after the first audio. Meanwhile the master's one variant was the audio, or the WebVTT playlist. Players read a master once, so all who were waiting for the start had no picture.

**Cause.** The master that is made up for a lone media playlist was also used where the packager's own master called that playlist an alternative.

**Fix.** There is then no master until a variant has come, as there already was none with two such renditions.

**Test.** `PartOfAMaster.*`.

**Cost.** If the pictures never come, nobody gets the sound.
