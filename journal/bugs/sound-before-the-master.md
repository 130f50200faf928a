# The first viewers get a master with only the sound

**Found by:** a tester of the packagers, with real ffmpeg. Release 5c03064 does the same. **Open,** as `sound-before-the-master`.

**How it shows.** With an audio group and x264's default of 250 frames between key frames, sound is cut at 2 s and pictures at 10 s. ffmpeg's `hls` muxer sends its master once every playlist exists.
After 7 s the sound counts as a lone playlist and gets a master, for 1 to 3 s: 18 of 18 starts. Sessions that begin then have no picture.

| Option | Outcome |
|---|---|
| Wait 12.5 s for every lone playlist | Reasoned only. It breaks the promised 7 s for all who send no master |
| Begin a new event when the real master shows the track to be sound | Tried, by accident. It also ended a radio stream whose master came late, and those sessions stop and do not get pictures |
| Wait longer only for a track with no pictures | Left to try. The origins keep a hash of a segment's streams, and not their kinds |

**Test.** `LonePlaylist.IsNotOfferedWhileItsPicturesMayBeOnTheirWay`, expected to fail.
