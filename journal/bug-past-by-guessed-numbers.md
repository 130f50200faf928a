# Viewers could fetch the past of a channel with no rewind

**Found by:** a reading of the manual by a model.

**How it showed.** With a `rewind_window` of zero, any retained fMP4 segment could be fetched by its number.

**Cause.** HLS names hold a checksum, but DASH's do not, and only playlists heeded the setting.

**Fix.** Such a channel answers a number only within three live windows of its newest segment. Gaps do not count, as a playlist may hold them back.

**Test.** `APastNumberIsRefusedWithoutARewindWindow` in `edge_test`.

**Cost.** A DASH player of such a channel that pauses for longer must go back to live.
