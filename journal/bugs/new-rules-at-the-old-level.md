# New rules were taken while the cluster was at the old level

**Found by** an independent tester (a model), on a fleet of eleven nodes in which some ran 35fdfe4d, a real build of level 1. The project's own old program is today's code with a lower level. It knows every setting and tag, so its test could show none of this.

| How it showed | Cause | Fix |
|---|---|---|
| A backup's end marker ended an event while the main was down. Neither release does that by itself | A new origin sent `all_sources_end` in place of `operator_ends`, and the old leader skipped the tag | It sends both. The leader uses the new one from level 2 on, and stores it no sooner |
| An old edge served a paid channel to anyone, and went on doing so | It was down while a file with `require_entry` and `reserve` was applied. Nobody could ask it, and it could not read the file | `apply` refuses a new setting until the finish, also with `--partly` |
| Three of six edges gave 503 for a live channel | The channels' API stored `reserve`, and old edges close a channel whose settings they cannot read | The API gives 409 until the finish |
| Clients that know only RSA failed their handshakes at old edges | Those serve the first chain alone | `certificate set` refuses two chains until the finish |
| `certificate set` waited 10 s and failed, though every edge served the new certificate | Old nodes do not report their certificate | Their edition counts instead |
| The two programs would write different MPDs after a video segment of a few frames, and derive different periods from one log. This one was found by reading | [A new rule for its sound](../damaged-feeds.md#holes-that-are-close-together) held at every level | It goes by the event's level |
| A new cluster refused an ISP's ceiling as its first entry, and asked for an upgrade. So was this | The entry was decided at level 0 | It is decided at the program's level |

## Which settings wait

| Option | Why not, or why |
|---|---|
| Ask the nodes | The first design. It misses a node that is down, and an origin cannot ask edges |
| A level beside each new setting | Whoever forgets it opens the hole again. Over a dozen settings were added in one day, and `session_log` came while this was being mended |
| A list of the settings that the level before knows | Chosen. It changes once for each level, and a setting that nobody thought of waits |

**Cost:** a new setting can no longer be tried before the finish, while the way back is still open. And until then, a channel with several sources and `operator_ends = false` waits for `tidewave end` if a new origin takes its uploads.

**Tests.** The last of `rolling-upgrade.test.mjs`, `AllSourcesEnd.*Level*`, `ChannelApiTest.ASettingThatOldEdgesCannotReadWaitsForItsLevel`, `Waiting.OnlyNewSettingsWaitForTheLevel`, `Waiting.AnOldProgramNeedNotSayWhichCertificateItServes`, `Mpd.HasTheSoundOfAShortEndOnlyInEventsOfItsLevel` and `FirstLevel.HoldsForTheChangesOfANewClustersFirstEntry`.

## What held

Edges of both programs took each other's sessions, and obeyed a revocation, rotated and retired session keys, and a single new certificate. An edge of each joined the mixed fleet. An old edge that hung through the finish closed its port when it woke.

Two edges and a router were restarted eight times under HTTPS clients. None of 8,319 new connections failed, by HTTP/1.1 or HTTP/2, and the slowest took 0.73 s. Of 4,627 requests on kept connections, 7 met a reset and 3 `REFUSED_STREAM`. Clients repeat both.

## What is left

- [The new rule for a range's end](growing-range-shrinks.md) is not chosen by level, as that would keep the faulty rule, which no release speaks at level 1. So 35fdfe4d's edges may differ from today's in the rare broadcasts that it mends. They agreed on 160 playlists of 80 ranges, in a broadcast with uneven discontinuities.
  No two releases can differ so. 0.5.0 is the first release with levels, the step from 0.4.0 stops the cluster and ends its sessions, and 0.5.0 writes one text at both levels.
  A gate would give the faulty rule to every event that was converted from 0.4.0. `UnevenBroadcasts` plays events of level 0, so its pinned seeds would fail with one.
- Three new fields of the leader's notes have no level: `Run::uploaded`, and `usual_delay` and `date_error` of `AirClock`. An old origin drops them, and then decides as it always did. No node derives anything from them.
- `reload` and a node's own start read a file without asking for the level. An old program refuses that file and names the line.
- 35fdfe4d has today's version number, so a node cannot tell that it is the program which is installed. Today's `restart` then hands it open ports, and the edge did not come back. Going back with the old program's command, as the manual says, works.
