# Low latency lost tags and segments when an upload was lost

**Found by** an independent tester (a model), on real processes.

**How it showed.** A rendition whose playlists were lost for 4 s never listed its `EXT-X-CUE-IN`. Lost sound beside a discontinuity cost one more segment of sound, or DASH 2 s of pictures. And a locked backup repeated a segment, if only the main's playlists for it were lost.

**Cause.** A segment whose parts were closed before its playlist came got a made-up entry, and the true one then counted as old. Renditions with parts put a discontinuity off by a segment, and those without did not. The backup began at the last closed segment, even if all of the next had been listed as parts.

**Fix.** From level 3 on, a feed remembers its made-up entry, and the next segment gets the true one's tags. A rendition also puts its discontinuity off if another has parts beyond it on the same timestamps. At any level, a locked backup begins after a segment that viewers have had whole as parts.

**Test.** `Parts.WhosePlaylistComesLateLoseNoAdMarker`, `Parts.BesideADiscontinuityLoseOnlyWhatWasLost` and `Parts.AreNotRepeatedByALockedBackupWhenPlaylistsAreLost`.

**Cost.** The late playlist's markers stand one segment late in that rendition. If the main has died at that very cut, the backup takes over only once it has the next segment, up to a segment later than before.
