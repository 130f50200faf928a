# Chromium could not play through the manual's Varnish

**Found** by an independent tester (a model) of the clients. Its own player failed at once with `DEMUXER_ERROR_COULD_NOT_PARSE`.

**Cause.** It asks for playlists with `Range: bytes=0-`. Edges ignore that, but Varnish answered 206.

**Fix.** The recipe drops `Range` from requests for playlists.

**Test.** `cdn.test.mjs` asks both caches for a range of a master, a media playlist and a segment.
