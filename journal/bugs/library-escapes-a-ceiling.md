# The client library takes a start-over viewer past a ceiling

Open. Found by: an independent tester (a model), who ran `replay.test.mjs` with the library under every player.

**How it showed.** Under a ceiling of 400 kbit/s, hls.js stayed at 900 kbit/s in 2 of 2 runs, in one of them for 90 s. Without the library it changed down after 15 s, in one run. Shaka Player changed down with the library too.

**Cause.** The first segment after the ceiling came slowly, so the library raced it to another edge of the site, and stayed there. From then on hls.js fetched the top rendition every 2 s.
Why that edge did not slow it enough was not traced.

**Options, neither tried.** The library could leave a flowing segment alone if its answer names a ceiling. Or every edge could slow the session alike.

**Test.** `library-escapes-a-ceiling` pins only the race, in virtual time.
