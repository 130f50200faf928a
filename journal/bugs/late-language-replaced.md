# A late language was replaced by another

**Found by** an independent tester (a model) of the clients. It came with [the fix for a dropped language](dropped-language.md).

**How it showed.** After Shaka Packager's restart, Spanish came 7 s late. Its playlist got four English segments.

**Cause.** That packager names a stream only once it has a segment, and a master without it counted as dropping it.

**Fix.** Such a master drops a rendition only after 30 s, the longest that one may lag.

**Test.** `OtherLadder.OfShakaPackagerDropsNoLanguageThatMayOnlyBeLate`.

**Cost.** If Shaka Packager does drop a language, its listeners get 30 s of gaps first.
