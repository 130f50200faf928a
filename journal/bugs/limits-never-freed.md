# Four limits were used up by the past

**Found by:** the review of release 5c03064.

**How it showed, cause and fix.**

| Limit | Was used up by | Now |
|---|---|---|
| 64 runs | A crash loop. The refusal came before the step that forgets runs. | Stale runs are forgotten first. |
| 64 media playlists | A packager that renames them at each restart. An event never frees a track. | If the new run has left all of the event's tracks behind, a new event begins. Otherwise the refusal names `tidewave end`. |
| Channels | Those that were taken down, until somebody allowed each. | They do not count. |
| 4,000 series of `tidewave_origin_source_state` | Every encoder since the origin started. | Only present encoders have one. |

Using an old track again would have given its viewers another rendition's segments, so that was not done.

**Test.** `Bounds.TheLimitOfRunsIsFreedByTime`, `APackagerThatRenamesItsPlaylistsAtEachRestartStaysOnAir`, `NoEventThatIsBeingWatchedEndsToMakeRoom` and
`ChannelsThatAreTakenDownDoNotCount`. `origin-limits.test.mjs`: "an encoder's series leaves the metrics with its event".

**Cost.** When such a new event begins, viewers of the old one get its end, and must load the master again.
