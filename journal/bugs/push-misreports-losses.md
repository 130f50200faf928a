# Push hid one loss behind another, and reported one that was none

**Found by** a second reader (a model) of `push_fuzz.cc`, and by running that fuzzer on random playlists.

**Causes.** `Spool::outcome` gave only the first of its two errors. And a last entry of no length counts only once the end marker has come, which does not change the text that push sends on, so no playlist confirmed it.

**Fix.** Both errors are given, and a segment of no length is never a loss. Letting the end marker confirm it was not enough, as a restart withdraws the marker. The fuzzer now accepts "did not deliver" only if the input can be blamed.

**Test.** `Spooling.ALostSegmentDoesNotHide*` and `ALastSegmentOfNoLength*`.
