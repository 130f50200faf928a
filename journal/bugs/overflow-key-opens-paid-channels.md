# An overflow CDN's key opened paid channels

**Found by:** a design review.

**How it showed.** That key fetched a paid channel's playlists and content key through `/cdn/`.

**Cause.** Every CDN's key counted on both routes.

**Fix.** A key whose table has a `url` gets no channel with `require_entry` or `countries` there. A list of channels for each key is not built.

**Test.** `OtherCdn.PullsNeedTheKeyAndNoSessionOrPlaceAndMayBeCached`, which had relied on the hole.

**Cost.** A CDN that is used in both ways needs a second table.
