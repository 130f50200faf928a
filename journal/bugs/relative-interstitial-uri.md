# An interstitial's relative URI led to a 404

**Found by:** an independent tester (a model).

**How it showed.** `X-ASSET-URI="spot.m3u8"` reached viewers as it was. Edges have no such file, and `status` was silent.

**Cause.** Only a master's tags were checked for relative URIs, and that check took any colon for a scheme.

**Fix.** Both use `is_whole_url`. A range is left out if its `X-ASSET-URI`, `X-ASSET-LIST` or `X-URI` is relative. Of other ranges only the relative `-URI` or `-URL` attribute goes, so that a beacon cannot cost an ad marker. `status` names both. Serving the asset would need a second timeline for each ad, and was not built.

**Test.** `Playlists.ADateRangesRelativeUrisAreLeftOutAndNamed`.

**Cost.** A path that a proxy in front of the edges serves must be written as a whole URL.
