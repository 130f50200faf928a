# A backup site could not lower the viewers that it took in

**Found by:** the review of 5c03064, by reading.

**How it showed.** When `backup_url` brought a dead site's viewers to another, a ceiling there missed them. In the simulator, with guests that fill the link to 120%, viewers stalled in 7 of 200 seeds,
479 in all. With real programs, hls.js and Shaka Player stayed at the top rendition under the backup's ceiling.

**Cause.** A session names its site, so that a playlist URL lists the same on every edge. The master gave the backup's playlists the same token.

**Fix.** Those playlists have URLs of their own, so they can name another site. If `backup_url` leads to just one site, by that site's `url` or the name of an edge there, their token names it.
They then follow its ceiling, and are listed when it has fetched a segment. No edge gains any power over another site. It needs `format` 4.

**Not chosen.** Letting an edge lower a site of which no edge is alive. It would also cover a shared name, but a stolen edge could then affect another site.

| 200 seeds from 5000001 | Seeds with a stall, before | After |
|---|---|---|
| The link is asked for 120% | 7 | 0 |
| For 170% | 200, with 811 viewers each | 70, with 168 each |

**Tests.** `Serving.ABackupsPlaylistsAreLoweredByTheSiteThatCarriesThem` and `backup-site.test.mjs` failed before. The case `backup-guests` of `simulate_overload` allows no stall.

**Cost.** A second signature for each master. At a switch the two sites' playlists may differ by a rendition, or by the newest segment.

**Found on the way.** Shaka Player bans a failed pathway by its host alone. With a backup on another port of the same host it bans both, and stops. The players' page says so.

## What is left, as `cannot-be-lowered`

**Viewers who keep their URL** and reach another site, as under one name for several sites. An entry that was listed at that URL may not change, and the first site may be cut off and still listing.
So only the timeline can lower them, and the one who knows the need is an edge of another site. That is the option not chosen.

**Players that keep their first init segment,** and ladders that cannot be compared. No other bytes decode for them. If those viewers' bitrates and the lowest rendition for the rest add up to more than the
link carries, the difference comes out of buffers of 6 s, so somebody stalls under any rule. Short of that, lowering the others is enough. A link that was 70% full is halved, in 100 seeds each:

| Viewers who cannot be lowered | Share of the halved link then asked for | Seeds with a stall |
|---|---|---|
| 10% | 27% | 0 |
| 30%, the case `halve-some-lowerable` | 52% | 0 |
| 50% | 77% | 1 |
| All | 140% | 20 of 20 |

An edge does not serve them last: its order is by each viewer's buffer. A full link above the edges fetches their renditions last, which is `narrow-uplink`.
