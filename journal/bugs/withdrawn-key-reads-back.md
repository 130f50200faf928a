# A withdrawn ingest key read a playlist back from an origin that lagged

**Found by** a model that was fixing a related bug, by reading.

**How it showed.** While an origin was cut off, a key that the channel API had replaced got 200 for `GET` of the last playlist.

**Cause.** The origin judged the key by its own copy of the settings. Uploads are checked where they are committed, but a read commits nothing.

**Fix.** Before it gives a playlist, the origin waits for a new entry and checks the key again. A 404 comes at once, with the run number that push needs in an outage too.

**Test.** `StaleSettings.AWithdrawnKeyReadsNoPlaylistBack`.

**Cost.** One commit for each such read, and 503 after 3 s at an origin that is cut off.
