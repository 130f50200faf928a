# A backup's ad markers were repeated

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two locked encoders numbered their splice events differently, and at the takeover all four cues of the last 30 s stood before one segment. A backup that lagged by 5 s began a break a second time.

**Cause.** Markers were compared letter for letter, and those of a repeated time only with the last slot.

**Fix.** A marker of a segment that stood by is dropped if the track has one of the same meaning at about that time: within a segment for locked encoders, and 10 s for others. Each listed marker accounts for one. After the takeover, a marker is dropped if it equals the last of its style, and the old source listed that within 10 s.

The first attempt compared only the tags' names. A test with a backup that is 4 s ahead showed that this loses the end of a 4 s break, since `EXT-OATCLS-SCTE35` states both ends, and the backup had forgotten its own start. So the section's command, its `out_of_network_indicator` and its segmentation types are compared too.

**Test.** `OwnWords.*` and `CuesAtTakeovers.*`.

**Cost.** A backup that lags and also words its cues differently repeats those of the time that it plays again. There, a new event number may as well be a new break.
