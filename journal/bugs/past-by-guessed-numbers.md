# Viewers could fetch the past of a channel with no rewind

**Found by:** a reading of the manual by a model.

**How it showed.** With a `rewind_window` of zero, any retained fMP4 segment could be fetched by its number.

**Cause.** HLS names hold a checksum, but DASH's do not, and only playlists heeded the setting.

**Fix.** Such a channel answers a number only within three live windows of its newest segment. Gaps do not count, as a playlist may hold them back.

**Test.** `APastNumberIsRefusedWithoutARewindWindow` in `edge_test`.

**Cost.** A DASH player of such a channel that pauses for longer must go back to live.

**Reported again** by an independent tester (a model) of the core, which asked for a segment of 16 s ago with a live window of 6 s. On real processes that segment left the playlist at 6 s, and got 404 from 18 s on.
RFC 8216 (6.2.2) wants it served until 14 s: its own length and the playlist's after it left. The rest is slack for a rendition that is ahead of its MPD, so nothing was changed.
