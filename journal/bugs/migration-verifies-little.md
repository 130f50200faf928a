# A converted journal was checked only by numbers and checksums

**Found by:** a design review, by reading. No folder is known to have been converted wrongly.

**Cause.** Before it replaces an old journal, an origin opens the new one and compares the two. That would have passed a segment with another duration, discontinuity, key or init segment.

**Fix.** `src/migration/compare.cc` compares those too, and dates, tags and stand-ins. Its error names the segment and what differs. Masters and ingest's notes are still not compared.

**Test.** `ConvertedTimeline.IsRefusedIfASegmentWouldPlayDifferently`. The released folders still open.
