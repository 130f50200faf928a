# Push forgot init segments during an ad break

**Found by:** an independent tester (a model) of ingest.

**How it showed.** After an fMP4 break of over 256 MiB, every playlist got 412 and the channel stopped.

**Cause.** Init segments and keys shared one class with the break's segments, and the file used longest ago went first.

**Fix.** They have a share of their own, 32 MiB, within which only newer ones displace them. Merely dropping them last would let rotated keys fill the folder.

**Test.** `Receiving.AnInitSegmentAndAKeyOutlastABreakThatFillsTheFolder` and `Folder.OldKeysDoNotCrowdOutSegments`.

**Cost.** None known.
