# ffmpeg and GStreamer got segments that they could not decode

**Found by:** the review of release 5c03064.

**How it showed.** On fMP4 a stand-in gave them decoder errors and broken pictures. So did lowering, for mpv and for ffmpeg with its own `User-Agent`.

**Cause.** They keep their first init segment. Stand-ins were listed for all sessions, and the two were known only by name.

**Fix.** In format 4 a stand-in remembers its track's own init segment. For these players it is a gap, unless both init segments are the same bytes.
They are known by `Icy-MetaData`, which ffmpeg sends under any name.

A list of players that may be spliced was the other option. ffmpeg is often given a browser's name, and every unknown player that follows the
specification would have escaped lowering.

**Tests.** `OtherInit.*`, and `Serving.FfmpegUnderAnotherNameGetsNoOtherVariantsInitSegment`.

**Cost.** These players skip the lost segment, and see nothing of a variant that has stopped. A backup with another init segment still breaks their
pictures. That fault is theirs, as the playlist states the new one.
