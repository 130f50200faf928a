# The open bugs in full

The manual's [known issues](../README.md#known-issues) and [limits](../docs/limits.md) are the lists of what is open. This page is an older and shorter list, which is kept for its conditions and rates.
Each row begins with where that bug stands now. [Leads with no test](#seen-but-without-a-test-of-their-own) come last.

Each name links to its test. Rates are from simulation unless a row says otherwise, and were measured when the row was written.

| Wrong answers and lost segments | What you see, and when |
| --- | --- |
| [`restart-unseen`](../src/ingest/resolve/fixed_number_test.cc) | **Limit.** An encoder that restarts under the same number, against the contract, is not noticed if it loses every request that would show a second content, makes the same bytes again, or numbers on from a clock or from its old playlists. The dead process's init segment, key or first segment is then listed with the other's, or a discontinuity is missing or out of place. Number each start, or use `tidewave push`. |
| [`replacement-never-came`](../src/ingest/resolve/key_changes_test.cc) | **Limit.** Replacing an init segment, a `SAMPLE-AES` key or a slate under one name breaks the contract, and closes the run. But until that upload comes, or if it reaches no origin or is undone by a restore, the old content is listed. A ring of names that first closes at a discontinuity can list one old segment. Give each content a new name, or use `tidewave push`. |
| [`diverged-copy-first`](../src/ingest/resolve/identity_test.cc) | **Limit.** A copy that diverges is listed if it is over 0.5 s ahead of both others, or the run has only two copies. The run is closed when another copy's content comes. `tidewave push` sends equal copies. |
| [`unseen-breaches`](../tests/packager/packager_test.cc) | **Limit.** A playlist of a second start under one number, or of a copy that diverges, can get 200 or 202 before the file comes that shows the breach. Random broadcasts that break the contract also meet `restart-unseen` and `replacement-never-came`. [Figures](ingest-no-inference.md#figures). Give each encoder its own source name, and number each start. |
| [`unreadable-media`](../src/ingest/sequencer/joiners_test.cc) | **Limit.** Where segments cannot be read, as under `AES-128` with a key server, numbers and masters are taken at their word. An undated variant that begins late is not lowered or stood in for, or is spliced a segment off. Undated audio or subtitles with cuts of their own can join or resume out of place. A restart with another codec or number of sizes can reach the old event, if its master is late. Audio that comes 7 s before its video and master is offered alone. [Only the media would tell](ingest-placement.md#what-cannot-be-known). Send dates, and send the master first. |
| [`late-or-gone`](../src/ingest/sequencer/twins_test.cc) | **Limit.** A segment that comes after viewers have had to go on without it is left out, and its playlist gets 409 or "standby". That can be the last audio or subtitles of a source that leaves the air, an overlong segment of a silent rendition, or a backup that is silent at an end. [Waiting would stall viewers when nothing comes](ingest-placement.md#what-cannot-be-known). |
| [`video-late-or-stopped`](../src/ingest/sequencer/stopped_variants_test.cc) | **Limit.** When the video of main and backup is late together while their audio goes on, as in one long GOP, a backup that is over a segment behind takes over, and its lag is repeated. When only the main's video stops, a backup that lags takes over that much later. A backup that falls behind and does not catch up looks like one whose input paused, so its lag is repeated too. [Late and dead video look alike at the deadline](ingest-placement.md#what-cannot-be-known). With `locked_encoders` a takeover repeats and loses nothing. |
| [`outage-between-variants`](../src/ingest/sequencer/outages_test.cc) | **Limit.** If an uplink fails for over 20 s, after one variant's playlist has left and before the encoder has finished the next variant, that segment gets a stand-in and 409. [A dead encoder sends the same](bugs/outage-between-renditions.md). |
| [`dropped-rendition`](../src/ingest/sequencer/other_ladders_test.cc) | **Limit.** If a restart or backup drops a rendition for which [no other can stand in](bugs/dropped-language.md), its viewers get gaps until they reload. Give all encoders the same renditions. |
| [`event-never-offered`](../src/ingest/sequencer/other_ladders_test.cc) | **Limit.** An event of only subtitles or audio alternatives, or with no master and unreadable media beside other kinds, is published but cannot be watched. `status` says so. Send a master. |
| [`torn-segment-overstated`](../tests/sim/parts/parts_test.cc) | **Known issue.** A low-latency playlist lists a segment whose upload is lost midway as long as the other renditions', though it holds only its first parts. [Why](bugs/torn-segment-overstated.md). |
| [`parts-withdrawn`](../src/manifest/low_latency_test.cc) | **Limit.** After dropped frames, a segment whose next part [may not be listed](bugs/part-over-target.md) is listed whole, and its earlier parts leave the playlist at once. Their URLs still work. |
| [`low-latency-tags-late`](../tests/sim/parts/parts_test.cc) | **Limit.** With `low_latency`, a jump in dates, or a discontinuity with no jump in timestamps, is listed one segment late. The encoder tells of it only after the parts have been listed. |
| [`entry-over-target`](../src/ingest/sequencer/entries_test.cc) | **Known issue.** A segment that is longer than the target duration is listed, and the tag may rise once. RFC 8216 forbids both, and [the alternatives lose media](bugs/entry-over-target.md). Set `target_duration`. |

| Security | What a thief can do |
| --- | --- |
| [`stolen-edge-misleads-its-site`](../tests/known_issues/stolen-edge.test.mjs) | **Limit.** Until you run `tidewave rekey`, a stolen edge can get its site's bitrate lowered and attract newcomers. It can also [pass an old timeline off as fresh](bugs/stolen-relay.md) to neighbours that hear no other relay. |

| Stalls | What you see, and when |
| --- | --- |
| [`request-to-a-silent-machine`](../tests/known_issues/silent-machine.test.mjs) | **Known issue.** Without the client library, a request that is under way when an edge's machine goes silent freezes ffmpeg for ever, and other players for 3 to 45 s. [What was tried](bugs/request-to-a-silent-machine.md). |
| [`narrow-uplink`](../src/shield/node_faults_test.cc) | **Known issue.** If a site's uplink suddenly falls below half of the stream's bitrate, the higher renditions arrive later than the promised 4 s. Only players that cannot be lowered wait for them. [Figures](bugs/halved-links-stall.md). |
| [`many-sessions-fill-the-uplink`](../tests/sim/archive/downloads_test.cc) | **Known issue.** One client that downloads old segments in many sessions, each within its share, can [fill a narrow uplink](bugs/many-sessions-fill-the-uplink.md) and stall start-over viewers. |
| [`many-narrow-shields`](../tests/long/many-narrow-shields.test.mjs) | **Known issue.** If a few sites use many shields, and each shield's link falls to half of what it was carrying, some are left almost nothing, and viewers stall even on the lowest rendition. That happened in 4 of 7 real runs with twelve shields and four cells of edges, and in none of 6 with equally narrow links. [Figures](shield-send-window.md). |
| [`too-many-guests`](../tests/sim/load/known_issues_test.cc) | **Known issue.** If a lost site's viewers suddenly ask a backup for 170% of its link, lowering comes too late for some of them in 31% of runs. At 120% nobody stalls. [Leave room](../docs/failover.md#room-for-a-lost-site). |
| [`cannot-be-lowered`](../tests/sim/load/known_issues_test.cc) | **Known issue.** [Some players cannot be moved to a lower rendition](../docs/players.md), and stall when the link no longer carries theirs. [Figures](bugs/guests-not-lowered.md). |
| [`too-few-to-be-lowered`](../tests/sim/load/known_issues_test.cc) | **Known issue.** Edges with under about ten viewers each did not see that their links were full, so their site stalled for as long as that lasted. It is now lowered in all but 4% of runs, but only after most viewers have stalled. [A few slow viewers look the same](bugs/too-few-to-be-lowered.md). Use `tidewave ceiling`. |
| [`lowering-saves-only-bytes`](../tests/sim/load/known_issues_test.cc) | **Known issue.** Lower renditions save bytes, but no requests. So viewers stall when an edge loses capacity and its limit is packets, or a processor quota that it cannot read. [Figures](bugs/lowering-saves-only-bytes.md). |
| [`reconnecting-in-a-crowd`](../tests/sim/load/known_issues_test.cc) | **Known issue.** A viewer who needs a new connection can stall while a crowd fills the edge's listen queue. [One port cannot tell them apart](bugs/crowds.md), so put routers in front. |
| [`too-little-buffered`](../tests/sim/load/known_issues_test.cc) | **Known issue.** A player stalls if its edge hangs while it has only its first segment, or if it meets two faulty edges in a row. Each costs it up to 2 s, which its buffer does not cover. [Proof](bugs/too-little-buffered.md). |
| [`silent-site-stalls-all`](../tests/long/site-loss.test.mjs) | **Known issue.** When a site or region goes silent, nearly all its viewers without the client library [stall before they reach a backup](bugs/stalls-not-counted.md). |
| [`sudden-loss`](../tests/sim/load/known_issues_test.cc) | **Known issue.** When edges' links that are 80% full lose half, viewers stall once in up to 2% of runs: mostly a few, but nearly all if the edge underestimates what is left. A loss of three quarters is [beyond any buffer](../docs/sizing.md#limits). Under a processor quota that an edge cannot read, a slow ramp leaves only 5 to 11% in reserve. |
| [`unknown-link`](../tests/sim/load/known_issues_test.cc) | **Known issue.** Where neither `link_rate` nor a network card gives a link's speed, an edge has to fill the link to learn it. A viewer or two then stall once in up to 1.5% of runs, and in 2% a crowd is refused too soon. Set `link_rate`. |
| [`rare-overload-misses`](../tests/sim/load/known_issues_test.cc) | **Known issue.** A viewer stalls once in 0.2 to 0.3% of runs in which a link fills slowly, narrows or is halved, and a few do in 0.8% when most viewers' round trips grow. In 0.2 to 0.5%, an edge refuses newcomers that fit, or needs over 1 s to notice a halved link. [The ten cases](expected-failures.md#overloads-rates) have not been traced. |
| [`slow-provider`](../tests/sim/load/known_issues_test.cc) | **Known issue.** When a third or half of an edge's viewers suddenly become very slow, that is taken for a full link in about 2% of runs. The site is then lowered, and the others can stall too. |
| [`hung-edge-in-full-site`](../tests/sim/load/known_issues_test.cc) | **Known issue.** When one of seven small, full edges hangs, a few of its viewers stall in up to 5% of runs. |
| [`failover-handshakes`](../tests/known_issues/failover-handshakes.test.mjs) | **Known issue.** Viewers of a silent edge stall if their TLS handshakes take the next edge over a second. An idle core manages 1,800 in that time, or 290 of clients that ask for P-384, and admission keeps at most half of the processor for them. [Spread failovers over the site](bugs/failover-handshakes.md). |
| [`stock-players`](../tests/known_issues/stock-players.test.mjs) | **Known issue.** With their default settings some players fail after certain losses and restarts, such as Shaka Player at the fourth lost audio segment in a row. dash.js can fail to start, skip or hang where a period ends, as when a site is lowered, hang at a seek, or pause just before an end. In an event's first seconds Chromium can fail, and a DASH player can freeze. [Each has a remedy](../docs/players.md). |

| Needless costs | What you see, and when |
| --- | --- |
| [`changes-at-once`](../tests/packager/changes_at_once_test.cc) | **Known issue.** Lost or held uploads around a restart can cost a needless gap or discontinuity, a wait of over 5 s, a late end, or variants with different numbers. Rarely, an event ends or sound is in the wrong period. [Causes and figures](bugs/changes-of-source.md#what-is-left). |
| [`delay-looks-like-a-full-link`](../tests/sim/load/known_issues_test.cc) | **Known issue.** A sudden rise in the round trip to all of an edge's viewers can be taken for a full link, and lower the site's bitrate for some seconds: in 3% of runs, in 6% on an edge with a few dozen viewers, and in two thirds for a rise of 300 ms. |
| [`crowd-refused-with-room`](../tests/sim/load/known_issues_test.cc) | **Known issue.** Under a processor quota that an edge cannot read, a crowd fills only 54 to 75% of it. |
| [`channel-change-refused`](../src/router/channel_change_test.cc) | **Known issue.** When all viewers of a fleet that is 80% full change channel within 2 s, nine in ten of those who neither close their connections nor say that they leave are refused, as their old sessions count for 7 s more. [Holding them meanwhile kept other newcomers waiting too long](channel-change.md). |
| [`crowd-starts-slowly`](../src/router/worker_test.cc) | **Known issue.** A crowd that fits, but comes faster than the edges admit it, waits up to 8 s for its master and not 2. [Refusing it would be worse](bugs/newcomer-held-twice.md). Near a full fleet, a newcomer who is redirected twice can need over 2 s as well. |
| [`crowd-lowers-a-site`](../tests/sim/load/known_issues_test.cc) | **Known issue.** A crowd can get its site lowered before it is refused: in 7% of runs on an edge with about a hundred viewers and no `link_rate`, and at times where TLS handshakes fill a core. |
| [`lossy-relays`](../src/shield/node_faults_test.cc) | **Known issue.** If the edge that fetches for its neighbours loses packets while most of those are faulty too, the site's bitrate can be lowered for up to a minute. That took place in 6 of 3,000 runs with constant faults in every tier, and in [1 of 1,000](bugs/lacking-sample-lowers-a-site.md) with a lossy shield and a slow link. In 2 of the 3,000 a segment took up to 3 s to reach an edge. [Figures](bugs/lossy-relay-keeps-its-cell.md). |
| [`dead-edge-counts-too-long`](../src/overload/routing/places_test.cc) | **Known issue.** Newcomers are sent to a dead edge for up to 1.15 s, where the aim is 1 s. From another site that has just become full, it can be 2 s. [Why](bugs/redirects-to-a-dead-edge.md#what-is-left). |
| [`cut-off-router-guesses`](../src/router/router_test.cc) | **Known issue.** A router that reaches no shield and no live edge also sends newcomers to an edge that has hung or gone silent meanwhile. [It could only refuse everybody instead](bugs/cut-off-router-guesses.md). |
| [`slow-when-full`](../tests/sim/load/known_issues_test.cc) | **Known issue.** Where a link or processor is overloaded, a new segment takes up to about 2 s to reach viewers, where the aim is 1 s. Beside [greedy downloads](bugs/waits-beside-downloads.md), fetching one can take about 1 s, and rarely 2 s (once 3.6), where the aim is 0.5 s. |
| [`backups-end-is-late`](../src/ingest/sequencer/sources_test.cc) | **Known issue.** If the source on air dies with no end marker just before one that stands by sends its own, the event ends after 30 s and not 4, or [after ten minutes](vouched-ends.md) with several `sources`, if push does not vouch for the marker. [It may only be late](bugs/end-of-a-backup-that-stands-by.md). |
| [`slow-start`](../tests/known_issues/guards.test.mjs) | **Known issue.** On home links a newcomer's first two segments of the top rendition take about 0.6 s, and not under 0.5. [TCP needs 0.49 s](home-edge.md) for them with no loss. |
| [`packager-moves-late`](../tools/rehearse/publishing_test.cc) | **Known issue.** A packager that sends to one origin, and leaves it after 0.6 s of silence, needs nearly the whole 1 s for that segment, and more on busy cores. Its renditions can then be published that far apart. With origins 70 ms apart it needed 2 to 5 s, and now 1 to 2. Between near origins it has stopped showing: three runs took 631 to 635 ms, where 750 are wanted, and which change did that was not traced. Send to all three, as `tidewave push` does. |
| [`small-shields`](../src/shield/origin_bound_test.cc) | **Known issue.** Shields that cannot hold the window fetch a rewound segment more than four times, at most once a second each. [Size them](../docs/reference/caching.md#memory) for it. [Proof](bugs/origin-bound-that-is-left.md). |
| [`slow-counts-as-faulty`](../src/shield/origin_bound_test.cc) | **Known issue.** A healthy origin or shield that answers 300 ms later than usual is taken for faulty, and another is asked too. That segment then costs up to four origin fetches and not one. Full links do the same. [Proof](bugs/origin-bound-that-is-left.md). |

## Seen, but without a test of their own

- With four million viewers, machines that lost their time to their hosts stalled their viewers, edges refused a few newcomers while the fleet had room, and a segment cost two origin fetches with no fault. [Figures](where-the-time-goes.md#the-fifth-count).
- In that run a router took a third more processor time than in the one before, for a reason that is not known. In [the next](where-the-time-goes.md#the-sixth-count) it did not, and the judge missed the guard on places in use though nobody was refused.
- `ASlowMachineOfShields` with delays passes its ten seeds, but failed seeds 17, 23 and 43 on one build. That was not traced.
- `full-house --small` turned paying viewers away in 2 of 8 runs on overloaded cores, both before and after edges learnt to move viewers to other sites.
- Since the changes for speed, `shield-links --small` may take longer to publish, and an edge may refuse a stream of brief visitors sooner. [Figures](where-the-time-goes.md#on-one-quiet-machine).
- By reading: an edge that is too starved to check another site's name in 1.5 s takes that name for dead, and keeps its viewers. A playlist that comes over 20 s after its announced segment may cost a second origin fetch. With two rival pipelines and a cold start of everything, an origin may stop doubting its history too soon.
- An independent tester (a model) saw these with two sources: a restarted run's first playlist got no reply within 1.1 s, a locked low-latency takeover repeated a whole segment of sound, and a delayed `EXT-X-CUE-IN` came after the next break's start.
- With half of the shields slow, sites were lowered and [the whole fleet refused newcomers](where-the-time-goes.md#the-fourth-count-which-was-broken-off), though its edges were idle.
- One of 2,000 edges crashed once, on starved cores, while a lost region came back. [A fault that fits](bugs/edge-crash.md) has been removed, but the crash left no trace to show that it was the cause.
- Seed 119 of `halve-uneven-site` has one stall on an edge of 12 viewers. [The cause](link-estimate.md#seed-119-of-halve-uneven-site).
- With origins 60 to 80 ms apart, a few uploads take just over 1 s during a fault.
- A few misses in [real runs](outside-check.md#the-check-of-230f95c) have no known cause, such as two masters that got no answer for 2 s in a crowd.
- With 1,000 far sites and 256 channels, on shared cores, the leading origin's loop is 65 to 72% busy. Uploads then time out when cores or the disk are short. [Figures](releases.md#a-thousand-sites-and-256-channels).
- While 3,000 start-over viewers arrived at a site on three busy cores, live viewers stalled too. [Whether the cores were the cause](site-pool.md) is not known.
- Lowered DASH viewers count at their low variant, so an edge underestimates what raising them will cost.
- On busy cores, GStreamer's `playbin` and ffmpeg each stopped once when their edge was killed. That did not recur in 48 kills. Shaka Player has stopped so once too.
- At an encoder's restart, low-latency playback freezes for up to 2.2 s in hls.js. Shaka Player reports an error, and with its default settings freezes for 7 s or more. [Its remedy](../docs/low-latency.md).
- By HLS, Shaka Player reports no end of a clip whose 6 s audio begins before its video.
- Once each: steering named a dead site first as an origin paused, one of 300 channels had not caught up after slow disks, and a few masters went unanswered in seed 9 of `--rules`.
- ffmpeg reads only one period of a DASH clip, and exits with 0.
- Chromium's own player puts the sound of fMP4 53 ms further off at each restart.
- Once each: a second encoder at one fixed URL was listed on overloaded cores, a shield got three requests where two are allowed, and a DASH replay gained a period at the upgrade.
- Once each, on overloaded cores: dash.js never started, Shaka Packager's fMP4 playlists got 409 and 412 for 77 s, and the test `RoamingPackager` failed. None has been traced or has recurred.
- A joined edge cannot read a cached `cluster.toml` that still has a setting which 0.5.0 removed. The upgrade step avoids that.
- Three slow shields that are a segment's best three [can still lower a site](slow-shields.md#the-options), in the first round of their fault.
- The rehearsal's guard on places in use [counts dead edges](bugs/full-house.md).
- On overloaded cores, the overflow test of `cdn.test.mjs` found a second viewer at its full edge in 4 of 30 runs since steering's period became 3 s. The program from before failed the same way three times, under a heavier load. It is not traced. Stock Shaka Player once froze for 11.5 s there in `site-loss.test.mjs`, which allows 10.
- A nearly empty edge sent 10 of 178 real players, who shared one address, to another site when they joined. It is [not traced](client-library.md#three-runs-of-three).
- At a silent edge, four stock hls.js players of one cluster once [froze for about 5 s](steering-from-silence.md#how-often-hls-players-ask), on a starved machine and with steering every 5 s.
- Once each, in [the last check](outside-check.md#what-is-new-and-still-open): push resumed 12.4 s after its uplink, a short silence lowered a site, a segment was above a ceiling, a restart took 2.1 s, and a cut-off edge redirected to a dead one.
- Under a load average of about 100, two tests failed once under ThreadSanitizer, with no report from it: `AClientThatDoesNotReadGetsOneReplyAndDelaysNobody` ran out of time, and `EdgeSending.DeliversEveryByte` never saw unsent bytes. Six tests ran out of time under AddressSanitizer then. All passed on the quiet machine.
- The default transport [slowed down as it first refused viewers](release-figures.md), in two climbs of three, and HTTP/2 with small segments costs 6 to 12% more than on b94c155a. Neither is traced.
- The watch page drops a valid paid session if both shields are paused for 100 s after its access token has expired. If its edge is paused at an event's end, it asks only that edge for the next. An independent tester (a model) saw both in Chromium.
- `plan --viewers 0200` is read as an octal number.
- An independent tester (a model) saw these once each: a resumed shield took 140 MiB beyond its cache, as live fetches count only once they end; one channel's tags, within their limit, took 340 MiB at an origin; a restart closed blocking reloads that had been held for over 1 s; and ten tiny segments of sound after a leap were in neither of two adjoining `save` ranges.
- By reading, stand-ins ignore DRM keys, an origin's loop opens a new `data_dir` itself, and name lookups read files of /etc on their loop.
- If the random packager's push sends its tag for more uploads as often as the real one, seeds 904000910, 1000311 and 1000481 show `wrong:lowered-time`. That is not confirmed. `rare_cues` 981000164 and `takeovers` 982000784 have findings too, and are not pinned.
- Chromium's own player skips the backlog after a stall of 10 s on MPEG-TS, and ends with `DEMUXER_ERROR_COULD_NOT_PARSE`. An independent tester (a model) saw that in 6 of 6 runs, and not on fMP4. It is not traced.
