# A backup site cannot lower the viewers that it takes in

**Found by:** the review of 5c03064, by reading.

**Fixed** for guests: [their hosts now set their home's ceiling](../site-loss.md) while it is down. What is left is `too-many-guests`, and for the players at the end `cannot-be-lowered`.

**How it shows.** When `backup_url` brings a dead site's viewers to another, a ceiling there misses them. With real programs, Shaka Player stayed at the top rendition under the backup's ceiling.

**Cause.** A session names its site, so that it is listed the same on every edge.

## An attempt that was undone

The backup's playlists have URLs of their own. So the master gave them a token that named the backup's site, whose ceiling then lowered hls.js and Shaka Player.

| 200 seeds from 5000001 | Seeds with a stall, as it is | With the attempt |
|---|---|---|
| The link is asked for 120% | 7 | 0 |
| For 170% | 200, with 811 viewers each | 70, with 168 each |

A tester then read one session's playlist at both places, with a slower uplink at the backup. It went back by a segment in 11 of 230 and 80 of 478 pairs, against none of 246 before,
since a site lists a segment only once it has fetched it. A token with two sites would mend that. But an entry would still name one rendition at the first place and another at the backup,
and that is the attempt's whole purpose. Promise 3 is a session's, and a wrong answer is worse than a stall. `Serving.ASessionIsListedTheSameAtABackupInAnotherSite` now guards it.

**So two promises are in the way.** A session's entries must be the same everywhere, so only a ceiling on its own site can lower it. Only the backup's edges know the need, and an edge may not affect another site.
The least breach would let an edge lower a site of which no edge is alive. That is what was built in the end:

| 200 seeds from 1, with the later controller | Seeds with a stall, and stalls, before | With guests lowered 1.2 s after their site dies |
|---|---|---|
| The link is asked for 120% | 1, 1 | 0, and 0 in 1,000 more |
| For 170% | 200, 164,152 | 76, 7,150 |

**Found on the way.** Shaka Player bans a failed pathway by its host alone. With a backup on another port of the same host it bans both, and stops. The players' page says so.

## Players that cannot be lowered

These are players that keep their first init segment, and ladders that cannot be compared. No other bytes decode for them. If those viewers' bitrates and the lowest rendition for the rest add up to more than the
link carries, the difference comes out of buffers of 6 s, so somebody stalls under any rule. Short of that, lowering the others is enough. A link that was 70% full is halved, in 100 seeds each:

| Viewers who cannot be lowered | Share of the halved link then asked for | Seeds with a stall |
|---|---|---|
| 10% | 27% | 0 |
| 30%, the case `halve-some-lowerable` | 52% | 0 |
| 50% | 77% | 1 |
| All | 140% | 20 of 20 |

An edge does not serve them last: its order is by each viewer's buffer. A full link above the edges fetches their renditions last, which is `narrow-uplink`.
