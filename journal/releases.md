# Releasing segments to a thousand sites

**Problem.** A site lists a segment only after a [release](bugs/halved-links-stall.md). Each release named every site that was behind, at about 15 bytes each, and waited 200 ms so that near sites needed no mention.
So near sites paid 200 ms, and far ones filled the log. With 1,000 far sites and 250 channels, release 0.2.0 made two or three entries a second, and viewers waited 8 to 11 s.
One position for all channels also let a side channel's slow fetch hold up the match.

## The entry

| Option | Verdict |
|---|---|
| A position and a bitmap of the ready sites, 125 bytes | Not built. With many channels the sites are at dozens of positions, and each would need a bitmap |
| Index the sites by their order in `cluster.toml` | Not built. Copies of the file differ during a reload |
| A number for each site, given in the log, and one varint of lag for each | **Chosen.** Under 1,100 bytes for 1,000 sites, and none when no site lags |

Numbers are never reused, so a release that commits late cannot reach the wrong site. A removed site costs a byte in each entry for good.

The leader submits at most one release in 20 ms, and does not wait for the last to commit. Followers used to submit the same releases. Now they act only on what the leader has left undone for 0.1 s and three commits.

## Channels

I set out to give each site a second position, for the channels with `priority` and its most watched one. But a relay does not know its site's audience, and a channel could leave that set only once the first position had caught up.
It was simpler to treat all alike. While a site's position is stuck, its relay names the watched channels that it has whole, and stops naming each once it is released. Usually it names none.

A ceiling must then remember those channels' positions too. I stored them and forgot to read them, and the property test of playlists found a listed entry that changed, on its first run.

## A wrong guess: no wait at all

Sites that say nothing are not waited for, so at first every commit was followed at once by a release for them. One entry is in flight at a time, and between origins 70 ms apart that one held up the next upload.
A packager that gives each origin 0.6 s then timed out at all three: 3,567 ms in `FarOrigins.OneThatSendsToOneLosesNothing`, whose limit is 2,500.
Now those sites share the entry of the first site that is ready, or get their own after three commit times. The test's worst case is 2,277 ms.

## Gains

| Change | Measure | Before | After |
|---|---|---|---|
| No minimum wait | Upload to fetched with shields 80 ms from both tiers, slowest, in virtual time | 1,063 ms | 988 ms |
| Relays wait 25 ms for their cell's requests, and not 75 | Not measured alone. With streams, publish to fetched has a median of 410 ms, of which 360 are the read barrier's | | |
| Sites in a hash table, and no list of all unreleased slots | The leader's loop, from `perf` samples on three saturated cores | 62% | 49% |
| An edge times only the channels that have news | Likewise, an idle edge | 0.045 cores | 0.034 |

A site's ceiling used to wait for the next report if another's was being committed. Now it is submitted within 10 ms.
One small run each of `site-uplink` and `shield-links` had no stall.

## A thousand sites and 256 channels

`tidewave bench-fleet`, 20 s a run, on seven cores that other work shared: the machine's load average was about 60 on 32. The leader waited for a core 14 to 23% of the time, so these are upper bounds.

| | Three runs, data in memory | One run, on a shared disk | Goal |
|---|---|---|---|
| Leader's loop | 65, 66, 72% | 69% | 50% |
| Idle edge, cores | 0.062, 0.063, 0.075 | 0.046 | 0.05 |
| A shield with 100 relays, cores | 0.34 to 0.39 | 0.28 | |
| Timeline | 72 to 104 entries and 111 to 121 KB a second | 44 and 93 | |
| Upload to published, median | 63, 81, 96 ms | 2,752 ms | |
| The same, p99 | 155, 450, 2,949 ms | 14.9 s | |
| Upload to fetched at a near edge, slowest | 601, 730, 771 ms | 6.0 s | 300 ms |
| Campaigns | 0 | 0 | |

**The goals for the loop, the edge and the delay are not met.** On three cores the origins starved, and uploads timed out by the thousand, as they did on the shared disk and in one of the three other runs.

The profile is now flat: comparing sites' names takes 8%, and no other function over 4%. Every origin hears 3,800 probes a second, with 130,000 reports of sites and the edges' free capacity.
Not tried: sites' numbers in the probes, and shields that send reports only with their regular probes once there are many.
