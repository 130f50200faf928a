# A late segment was replaced by a file of the same name from a subfolder

**Found by:** a tester of packagers and players.

**How it showed.** `video.m3u8` listed `3.ts` a moment before that came, and `audio.m3u8` had listed `audio/3.ts`. The playlist got 200, and viewers got the audio in the video's place.

**Cause.** ffmpeg lists a bare name even if it uploads to a subfolder. So a name that had not come was taken to mean the only file of that name below, unless that folder had a playlist.

**Fix.** That now needs three things: no other playlist lists the file, none of this playlist's earlier segments is where it says, and the file came while the segment was being made.
Until an earlier playlist has confirmed the layout, the playlist waits 0.5 s for an upload that refutes it.

**Test.** `FileNames.*Subfolder*`, which failed without the fix, and `OnlyTheFirstPlaylistWithBareNamesWaits`.

**Cost.** With such a layout a run's first playlist is 0.5 s later, and every one if it lists a single segment.

**What is left.** A playlist's oldest segment is over 0.5 s late, while a file of its name has just come to a subfolder and no playlist lists that. Those are the very requests of ffmpeg.
