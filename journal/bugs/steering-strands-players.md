# Content Steering stranded dash.js, and froze low-latency hls.js

**Found by** independent testers (models), with real players in Chromium.

**dash.js.** After its own site had died it asked for steering at the backup that it played from, and stopped for good with that backup, beside a third site.
A reply had no `RELOAD-URI` if the same edge was to go on answering. hls.js and Shaka Player then keep their last URL, but dash.js goes back to the MPD's. So replies to DASH players now always have one.
An edge behind a proxy can give it only if the viewer came by its `public_url` or its site's `url`.

**hls.js.** With parts, 16 of 45 players froze for 2.5 to 4.8 s when steering changed their pathway, though the library had already moved them. That also happened when steering sent them home, with no fault at all.
To hls.js 1.7.5 a change of pathway is a change of audio track, and its audio loader can then rest until the buffer is empty. The library's loader now takes the steering tag out of a master that has parts, as it needs no steering to move a player.
Stock hls.js still freezes when its edge dies, for about 4 s in 6 of 8 players, which `tests/long/steered-with-parts.test.mjs` shows. On busy cores that test took three runs to show it, and then had a freeze of 14.9 s. None of 48 froze on the way home. Leaving steering out of such masters at the edge would leave it with no way to learn of a silent site, which costs more.

**Tests.** `SiteLoss.DashPlayersAreToldWhereToAskAlsoIfThatStaysTheSame`, and "hls.js is not steered while it plays parts" in `player/test/untidy.test.mjs`.

**Cost.** A DASH player's steering replies are about 200 bytes longer.
