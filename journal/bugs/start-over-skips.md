# Shaka Player skipped 5 s of a start-over

**Found** by an independent tester (a model) of playback. It showed a frame or two and jumped.

**Cause.** It took the playlist for a sliding window.

**Fix.** Players in web pages get `EXT-X-PLAYLIST-TYPE:EVENT` until the range's beginning expires. Others do not, as that tag forbids removing segments, which expiry does in the end. Pulls by another CDN do not either.

**Test.** `Sealed.AStartOverTellsScriptsThatItKeepsItsBeginning`.
