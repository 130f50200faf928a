# Push takes a still picture for a hole if the sound is packed audio

**Found by** an independent tester (a model), who attacked [the fix for still pictures](mending-made-faults.md). It is open, as `still-beside-packed-audio`, and the program before that fix does the same.

**To reproduce it,** run Shaka Packager under push with fMP4 video, and sound whose `segment_template` ends in `.aac`. Drop the feed's pictures from second 10.4 to 13, and leave its sound whole.
The pictures of seconds 13 to 14 are shown 2.6 s ahead of their sound, and a gap of 2.6 s follows them. With the sound in fMP4, nothing moves.

**Cause.** `Rendition::mend()` shows the `Mender` only segments that have an init segment. So it knows of no sound, and every long picture is a hole. By reading, sound in MPEG-TS beside fMP4 video has the same fault.

**A fix was not tried.** The `Mender` would have to note the times of such segments too. They count 33 bits and wrap, unlike the video's, and packed audio has no times that could show a hole inside a segment.

**Test.** `PushWithSound.LeavesAStillPictureBesidePackedAudio` is expected to fail.
