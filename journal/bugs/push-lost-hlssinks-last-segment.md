# Push lost the last segment of GStreamer's hlssink

**Found by:** an independent tester (a model) of ingest.

**How it showed.** 6 of 7 segments were listed, and push exited with 0.

**Cause.** hlssink slides its last window without raising `EXT-X-MEDIA-SEQUENCE`. Origins notice that by the names, but push went by numbers, and renames files.

**Fix.** The rule is `ingest::true_first`, and push applies it before it reads any number.

**Test.** `Receiving.AWindowThatSlidesUnderTheSameNumberLosesNothing`.

**Cost.** Push keeps the URIs of each rendition's window.
