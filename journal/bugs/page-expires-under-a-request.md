# A start-over playlist got 503 as its oldest page expired

**Found by** an independent tester (a model) of the caches, with no fault.

**Cause.** The playlist is written from the settled state, but fetches are dropped by the newest. For about 0.4 s the one needs a page that the other has forgotten, and the edge refused at once.
Masters of a range and DASH's old segments did the same.

**Fix.** A request whose pages cannot be read is held, and tried again every 200 ms from the state of that time. It gets 503 only after 8 s.
In the tester's script both playlists now get 200, after 0.4 s.

**Test.** `Dash.RequestsWhosePageExpiresAreAnsweredFromWhatIsLeft`.
