# After a change of encoder the master was untrue of what was listed

**Found by:** the review of release 5c03064.

**How it showed.** H.264 at 4 Mbit/s was followed by HEVC at 1 Mbit/s. The master offered only the latter, for a playlist that listed both for ten
minutes.

**Cause.** A new master replaced the old one whole.

**Fix.** In format 4 the event remembers a variant that asked more of a player. While its segments are listed, the master gives the higher
`BANDWIDTH`, and each codec at its higher profile. Naming a codec twice was not tried: a player may take it for two streams. A named run with another
kind of codec begins a new event, as no session's master can learn of it.

The first case of this bug waits for six entries in one playlist, which two events do not give. A changed copy was run, in which H.264 High at
4 Mbit/s is followed by Baseline at 1 Mbit/s: it failed before and passes now. The change of codec is `Entries.AnotherCodecBeginsANewEvent`.

**Tests.** `NewMaster.CoversTheOldSegmentsForAsLongAsTheyAreListed`, and the two `Entries.AnotherCodec...`.

**Cost.** Sessions end at a change of codec. If the master comes [long after](master-after-first-playlist.md) the run's first segment, that segment is the old event's last. An unnamed run's
change of codec stays in one event, because two encoders under one label could otherwise end it at every upload.
