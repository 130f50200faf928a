# Eight things that the pages said or did wrongly

**Found by** an independent tester (a model) who used the product in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A viewer who paused through `end` and `allow` was told that the stream had ended, and had no way to the next | The watch page looked for a next event only when the video ended | It looks once it has seen its event end, and offers "Go live" | `edge-watch-events.test.mjs` |
| After `allow`, the status page still said to restart the encoder | Refusals are shown for 30 s, and only those of a take-down were withdrawn | So are those of an end, once the channel is live and no run is barred | The same |
| `/watch/cup final` and `/watch/demo/` gave a plain 404 | The route took only valid names | The page is served for any name, and says what is wrong | `edge-watch-causes.test.mjs` |
| Rebuffering stood at 0% under a frozen picture | A stall is counted when it ends, and the last window is shown for 10 s | The figure is unknown once every session that it covers has run dry | `RebufferingIsUnknown*` |
| A report's "playing" line stayed level through a stall | It plotted sessions | It leaves out the stalled ones | `Run.AStalledViewerIsNotPlaying` |
| The page joined the next event with under 2 s of buffer | The event was no longer than that, and a player never gains on the live edge | It waits for what the first playlist lacks. **Cost:** up to two segments at an event's very start | `edge-watch.test.mjs` |
| A lost edge blanked a picture with 5 s buffered. Hung shields and a bad `start` were given wrong causes | Every fatal error destroyed the player, a timeout counted as no route, and a 400 was not shown | The buffer plays out unless the viewer was refused. Each cause has its own words | `edge-watch-outages.test.mjs`, `edge-watch-causes.test.mjs` |
| "Check the name" for a channel that was taken down. A report had two counts of refusals | Wording | The page names all three causes, as an edge cannot tell them apart. The report says that its larger count includes repeated tries | `edge-watch-causes.test.mjs` |

**Not chosen.** Counting a stall while it lasts: an edge cannot tell a stalled viewer from one who has left, so each departure would count as 30 s of rebuffering.
