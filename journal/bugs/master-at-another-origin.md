# A changed master that went to another origin was never used

**Found by:** a tester of the packagers.

**How it showed.** A named run added a variant, and that one request failed over to another origin. It got 200, and viewers kept the old master.

**Cause.** Masters were ranked by whether the run's playlists came to their origin, and only then by time. That rule is for unnamed encoders and for copies that differ.

**The first fix was wrong.** It let any origin count under a named run's own number, unless a copy that differs was known there. A tester then started a second encoder with the same URL. Its master came
before its first playlist, named another codec, and ended the live event.

**Fix.** A newer master at another origin counts once the run sends a playlist that only this master names.

**Tests.** `NextMaster.IsUsedFromAnotherOriginIfItNamesAPlaylistThatTheRunHasAdded`, and `.OfASecondEncoderUnderTheSameUrlDoesNotEndTheEvent`, which failed with the first fix.

**What is left** is `master-at-another-origin`: a master that only changes or drops renditions. It is the very request of that second encoder, which is the worse one to obey. The run's next master at its own origin is used.

**Cost.** None measured.
