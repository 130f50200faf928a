# The watch page understated the delay after a reload

**Found by:** the review of release 5c03064.

**How it showed.** After 30 s of an encoder's silence, a page that was opened then showed 6 s.

**Cause.** The silence was counted from when the page first got the playlist.

**Fix.** It is counted from the newest entry's date, by the edge's clock from `Date`, as the viewer's may be wrong.

**Tests.** `edge-watch-outages.test.mjs`.

**Cost.** The figure now trusts the packager's clock. With no dates it is as before.
