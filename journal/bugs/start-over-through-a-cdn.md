# Shaka Player skipped 5 s of a start-over through another CDN

**Found** by an independent tester (a model) of the clients.

**Cause.** The tag `EXT-X-PLAYLIST-TYPE:EVENT` went only to sessions of players in web pages, and a pull has no session. Those players' form of delta updates was missing for the same reason.

**Fix.** A pulled master that rewinds has `Vary: User-Agent`, and leads such players to playlists whose names begin with `script-`.
Giving the tag to all pulls would be simpler, but it must be withdrawn when the beginning expires, which stricter players may not survive.

**Cost.** A CDN keeps such a master once for each `User-Agent`, and its media playlists twice. Live playlists and all segments are shared as before.

**Test.** `OtherCdn.APullOfATimeRangeListsOnlyThatRange`.
