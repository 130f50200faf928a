# dash.js could not play ClearKey with a licence server

**Found by** an independent tester (a model), with dash.js on real processes.

**How it showed.** With Shaka Packager's default key tag, dash.js stopped with error 113, and played nothing.

**Cause.** That tag has no `KEYID`, which was the only source of the MPD's `cenc:default_KID`.

**Fix.** From level 3 on, a stream has the ID from its init segment's `tenc` box, and the MPD states that if no tag has one. An ID of all zeros counts as none. It is not put into the key, as HLS playlists would then state a `KEYID` that the packager never wrote.

**Test.** `KeyId.ComesFromTheInitSegmentUnlessTheKeysTagStatesIt`.

**Cost.** 34 bytes for each stored description of an encrypted stream. The test that holds a reading under 150 bytes now checks the ID by itself, as one recording had 149 without it.

**What is left.** After the fix dash.js played `cenc` and `cbcs` with one key. It still stopped in two cases, which are `clearkey-in-dash-js`, and for which no fix has been tried.
With rotating keys, Shaka Packager's `tenc` gives no ID, as each segment's sample group has it. In a clear lead no key tag has come yet, so the period has no `ContentProtection`, though its init segment is protected.
