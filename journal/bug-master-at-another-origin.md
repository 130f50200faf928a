# A changed master that went to another origin was never used

**Found by:** a tester of the packagers.

**How it showed.** A named run added a variant, and that one request failed over to another origin. It got 200, and viewers kept the old master.

**Cause.** Masters were ranked by whether the run's playlists came to their origin, and only then by time. That rule is for unnamed encoders and for copies that differ.

**Fix.** Under a named run's own number any origin counts, unless all that it has of the run is a copy that differs.

**Tests.** `NextMaster.IsUsedThoughItCameToAnotherOriginThanThePlaylists` failed without it. `.IsNotThatOfACopyThatDiffers` holds the other side.

**Cost.** None measured.
