# Journal

Each entry records a decision or a bug as it was understood at the time: the problem, the options and their numbers, and the wrong guesses.
The [manual](../README.md#manual) describes the present.

## Ingest

- [A clock for uploads, and replies that are proved](ingest-clock-and-replies.md)
- [The old and the new ingest engine, under one generator](ingest-comparison.md)
- [Ingest by contract](ingest-contract.md)
- [Two processes at one URL](ingest-identity.md)
- [Starts that a fault has lost](ingest-lost-starts.md)
- [The last known wrong answers to numbered runs](ingest-numbered-runs.md)
- [Placing segments by media time](ingest-placement.md)
- [Ingest by runs and rows](ingest-runs.md)
- [A second encoder, and copies that diverge](ingest-second-encoder.md)
- [Tying a playlist to its run](ingest-ties.md)
- [Making one stream from what packagers send](ingest.md)
- [Lining renditions up](lining-up.md)
- [Reading the media](media-reader.md)
- [What a backlog did to `tidewave push`](push-backlogs.md)
- [`tidewave push`](push.md)
- [The random packager](random-packager.md)

## Origins and storage

- [Splitting the live window from the archive](archive.md)
- [One channel must not delay another](channel-isolation.md)
- [How the origins agree](origin-agreement.md)
- [An origin that may have forgotten](origin-catching-up.md)
- [Origins in three regions](origin-distance.md)
- [An origin's memory](origin-memory.md)
- [Overload at the origins](origin-overload.md)
- [Storage at the origins](origin-storage.md)
- [The stored format, and one migration](stored-format.md)

## The timeline and playlists

- [What a blocking reload gets when the stream pauses](blocking-reload-timeout.md)
- [DASH from an HLS timeline](dash.md)
- [The home edge](home-edge.md)
- [Low-Latency HLS at the edge](low-latency.md)
- [Cutting parts](parts.md)
- [Testing with real players](players.md)
- [Changing the text of playlists in a running cluster](playlist-format.md)
- [What players make of our playlists, and what packagers send](playlist-text.md)
- [How caches follow the timeline](refresh.md)
- [Releasing segments to a thousand sites](releases.md)
- [Keeping each site's ceilings and release outside the events](sites-outside-events.md)
- [Listing one variant's segments in another's playlist](splicing.md)
- [Stale-while-revalidate, and the choice of δ](stale-while-revalidate.md)
- [Streaming the timeline](streamed-timeline.md)
- [One timeline for all channels, holding decisions](timeline.md)

## Caches

- [Cells: a site fetches a segment a few times](cells.md)
- [One fetch per object, and a bound that the shields enforce](coalescing.md)
- [A full link above the edges](full-links.md)
- [When a fetch is slow](hedging.md)
- [The hot segment](hot-segment.md)
- [When a shield may ask the origins again](origin-bound-retries.md)
- [Regions, and shields that go silent](regions.md)
- [Which shield gets a segment](shield-hashing.md)
- [Bounding what a shield has in flight](shield-send-window.md)
- [Pooling a site's caches](site-pool.md)

## Overload

- [Admission by measured pressure](admission.md)
- [How much of a core to admit](admitted-share.md)
- [Another CDN, as a front and as overflow](another-cdn.md)
- [A mass change of channel](channel-change.md)
- [One controller](controller.md)
- [A crowd at a busy edge](crowd.md)
- [Estimating a narrowed link](link-estimate.md)
- [Lowering viewers when a link is full](lowering.md)
- [Overload control, redesigned](overload-redesign.md)
- [Fewer packets, timers and acknowledgements](paced-writes.md)
- [A pacer that cannot do harm](pacer.md)
- [One pool of places: redirects and routers](redirects.md)
- [A lost site's viewers go elsewhere](site-loss.md)

## Serving and security

- [Access tokens with private keys](access-tokens.md)
- [Clients' addresses, names and ports](addresses-and-names.md)
- [Channels' settings by HTTP](channel-api.md)
- [Memory that connections hold](connection-memory.md)
- [The HTTP server, and what an edge core is spent on](http-server.md)
- [Pacing and ordering replies on HTTP/2](http2-streams.md)
- [Edges that join by themselves](joining-edges.md)
- [A credential for each node](node-credentials.md)
- [Revoking sessions and accounts](revocation.md)
- [Session tokens and entries](session-tokens.md)
- [Territories](territories.md)
- [TLS ticket keys](ticket-keys.md)
- [Who encrypts a viewer's bytes](tls-records.md)

## Operating

- [Changing a running cluster](changing-a-running-cluster.md)
- [Status of 2,043 nodes in two seconds](fleet-status.md)
- [What viewers experience](viewer-experience.md)

## Testing and measuring

- [How the audience judges, and stays cheap](audience.md)
- [The baseline, and how the benchmark was made](baseline.md)
- [A CI of twelve minutes](ci.md)
- [Eased tests, narrowed promises and unsteady tests](eased-tests.md)
- [Expected failures that can fail](expected-failures.md)
- [The fleet's figures before cells](fleet-figures.md)
- [Growing to four million viewers](full-count.md)
- [Loopback figures at 919eca0](loopback-figures.md)
- [A check from the outside](outside-check.md)
- [Measuring the edge on a realistic path](realistic-path.md)
- [Charging the edge for its receive queue](receive-queue.md)
- [How a rehearsal is built, and how it does its faults](rehearsal.md)
- [What the scenarios gave](scenario-results.md)
- [Deterministic simulation](simulation.md)
- [One packager, load generator and supervisor for each language and kind of time](test-gear.md)

## Bugs

- [An ad marker was listed twice](bugs/ad-marker-twice.md)
- [An ad that was played again was cut off](bugs/ad-played-again.md)
- [The loopback admin port answered any `Host`](bugs/admin-port-answers-any-host.md)
- [With a separate audio track, an edge did not see that its link was full](bugs/audio-hides-a-full-link.md)
- [An edge that came back from a cut got its site lowered](bugs/backlog-after-a-cut-lowers.md)
- [A dead run's backlog began a new event after the end](bugs/backlog-begins-an-event.md)
- [A cache that was behind filled its link with copies of the backlog](bugs/backlog-fills-a-narrow-link.md)
- [A backup that cut its audio differently had no audio, or no video](bugs/backup-cut-differently.md)
- [A backup that had been cut off never went on air, or got the main's init segment](bugs/backup-cut-off.md)
- [A live backup did not take over, or took as long as the main's longest segment](bugs/backup-waits.md)
- [One bad EXTINF took the channel off the air](bugs/bad-duration.md)
- [A base URL lost renditions, and a remote ad got the programme's bytes](bugs/base-url-with-folders.md)
- [Rounds of the benchmark failed on refusals and closed connections](bugs/benchmark-meets-refusals.md)
- [A test of admission failed once on a starved machine](bugs/bookings-lapse.md)
- [The ceiling of a removed site could not be lifted](bugs/ceiling-of-a-removed-site.md)
- [A ceiling stopped Shaka Player](bugs/ceiling-stops-shaka.md)
- [A ceiling froze the top playlist while the lowest variant lagged](bugs/ceiling-waits-for-a-laggard.md)
- [`rekey` left certificates valid](bugs/certificates-not-revoked.md)
- [A rendition that joined, came back or lagged as the source changed lost segments, or its ladder](bugs/changes-at-once.md)
- [A channel that had given its place away came back without one](bugs/channel-returns-without-a-place.md)
- [Chromium could not play the manual's fMP4 command](bugs/chromium-cannot-start.md)
- [Chromium gave up at a repeated segment of MPEG-TS](bugs/chromium-dies-at-repeat.md)
- [Chromium's sound was 2 s off for good](bugs/chromium-out-of-step.md)
- [After `end`, an unnamed encoder that numbers from the clock stays refused](bugs/clock-numbers-stay-ended.md)
- [`restart`, `rekey`, `add` and `up` could stop nodes that the stream needed](bugs/commands-stop-nodes.md)
- [Commands stopped a node that the stream needed](bugs/commands-stop-what-is-needed.md)
- [Copies from a NAT pool stopped at a new init segment or key](bugs/copies-from-a-pool.md)
- [After an origin's outage, entries were dated 1970](bugs/copy-dates.md)
- [One file with a corrupt length aborted an origin at every start](bugs/corrupt-length-aborts.md)
- [Ten small ClientHellos a second stopped any node with a TLS port](bugs/costly-key-exchange.md)
- [Five playlists killed two origins, and again at every start](bugs/crash-at-every-start.md)
- [What a crowd still costs](bugs/crowds.md)
- [A router that had lost the shields sent newcomers to a dead edge](bugs/cut-off-router-guesses.md)
- [A date range in force vanished after 4,096 others](bugs/date-range-dropped.md)
- [One date range ID had two start dates](bugs/date-range-id.md)
- [One packager behind a balancer got wrong dates](bugs/dates-behind-a-balancer.md)
- [A dead process's upload passed for a live one's, if its close came after it](bugs/dead-sender-seems-alive.md)
- [A leader that was cut off from the shields lowered no site](bugs/deaf-leader-lowers-nobody.md)
- [The demo undid an operator's end](bugs/demo-undoes-end.md)
- [The packager's discontinuity was dropped](bugs/discontinuity-dropped.md)
- [Numbers that were far apart overflowed a time](bugs/distant-numbers-overflow.md)
- [`drain` ended playback on one machine, and did nothing to a router](bugs/drain-ends-playback.md)
- [Audio and video drifted apart at each restart or takeover](bugs/drift-over-restarts.md)
- [Viewers are sent to an edge that only the nodes can reach](bugs/edge-cut-off-from-viewers.md)
- [With default settings an edge outgrew its memory cap](bugs/edge-outgrows-memory-cap.md)
- [The checksum of an empty ingest key was accepted](bugs/empty-ingest-key.md)
- [An empty origin copied a history that had been given up](bugs/empty-origin-takes-a-given-up-history.md)
- [`end` did not hold against a backup that no origin had heard](bugs/end-and-an-unheard-backup.md)
- [An operator's end did not hold](bugs/end-does-not-hold.md)
- [An end marker, or an init segment that is not MP4, was given up after 30 s of an outage](bugs/end-given-up-in-an-outage.md)
- [`end` lapsed against an unnamed encoder that had never restarted](bugs/end-lapses.md)
- [The end marker of a backup that had not gone on air was dropped](bugs/end-of-a-backup-that-stands-by.md)
- [The end of an event took listed entries back](bugs/end-shortens-playlist.md)
- [An entry can exceed the target duration](bugs/entry-over-target.md)
- [An expired HTTPS certificate replaced a good one](bugs/expired-certificate.md)
- [An origin that returns keeps its expired files for 70 s](bugs/expired-files-fill-a-disk.md)
- [Sessions expired while the origins were down, and then worked again](bugs/expired-in-an-outage.md)
- [A failed read made an origin delete a good copy](bugs/failed-read-deletes.md)
- [Viewers of a silent edge stall in the next edge's handshakes](bugs/failover-handshakes.md)
- [A viewer whose edge went silent was held at the next edge](bugs/failover-is-held.md)
- [ffmpeg can lose a short last segment and its end marker](bugs/ffmpeg-drops-its-last-uploads.md)
- [Five origin fetches for one segment under congestion](bugs/fifth-origin-fetch.md)
- [A late segment was replaced by a file of the same name from a subfolder](bugs/file-from-a-subfolder.md)
- [When a firewall forgot its connections, each cost a second](bugs/firewall-forgets-connections.md)
- [A fleet's first router listened on loopback](bugs/first-router-on-loopback.md)
- [A run's first subtitle or audio segment was refused](bugs/first-segment-refused.md)
- [Links that came and went were taken for a full link](bugs/flapping-links-look-full.md)
- [A stream with two audio languages crashed origins](bugs/freed-cell.md)
- [A thawed machine sent playlists backwards](bugs/frozen-clock.md)
- [A gap after a discontinuity had the old run's date](bugs/gap-date.md)
- [One gap froze a stood-in variant for 30 s](bugs/gap-froze-variant.md)
- [Greedy downloads made an edge underrate its link](bugs/greedy-downloads-mislead-an-edge.md)
- [CI passed while scenarios missed their guards](bugs/guards-not-asserted.md)
- [A backup site cannot lower the viewers that it takes in](bugs/guests-not-lowered.md)
- [Viewers stalled when a link above the edges was halved](bugs/halved-links-stall.md)
- [A stolen host stayed a parent after `rekey` and a reload](bugs/handshake-outlives-rekey.md)
- [A node that hung and was then reset stayed unreachable for 30 s](bugs/handshake-with-a-reset-machine.md)
- [A lagging copy's first content was listed after a newer one](bugs/held-playlist-hides-a-copy.md)
- [A held round took over 4 s to an edge that lost its cell](bugs/held-round-and-lost-cell.md)
- [Uploads that a cut held up begin an event after the end](bugs/held-up-past-the-end.md)
- [A relay that had handed over sent newcomers to a dead edge](bugs/helped-relay-hears-no-places.md)
- [A hung disk could hold a gigabyte of copies, whatever the memory cap](bugs/hung-disk-fills-memory.md)
- [Under `up`, a hung node could be neither replaced nor removed](bugs/hung-node-under-up.md)
- [A read that hung stopped the scrub, and the origin stayed ready](bugs/hung-read-stops-the-scrub.md)
- [One hung shield stalled rewinding viewers](bugs/hung-shield-stalls-rewinds.md)
- [`ingest.token` broke encoders after a rotation, and did not count after an edit](bugs/ingest-token-file.md)
- [A file that looked like a huge init segment held up an origin](bugs/init-of-many-tracks.md)
- [An unnamed run went back to a dead process's init segment](bugs/init-segment-goes-back.md)
- [An edge that was cut off from all nodes kept its port open](bugs/isolated-edge-stays-open.md)
- [Renumbering changed the IV of AES-256 segments](bugs/iv-of-aes-256.md)
- [Newcomers who joined near a gap gave up or hung](bugs/join-at-gap.md)
- [A rendition that joined late damaged the others at every later ad](bugs/joiner-doubled-breaks.md)
- [In formats 1 and 2, a joiner took the others' discontinuity away](bugs/joiner-took-the-break.md)
- [Renditions that join beside a backup or a restart lost segments, or their ladder](bugs/joiners-beside-a-backup.md)
- [A restart whose numbers jumped ahead got no discontinuity](bugs/jump-without-a-discontinuity.md)
- [A narrow relay beside a lossy shield could lower a site](bugs/lacking-sample-lowers-a-site.md)
- [A rendition that lagged over a jump of the dates got other discontinuity numbers for good](bugs/laggard-and-a-date-jump.md)
- [One large entry ended all contact between the origins](bugs/large-entry-stops-origins.md)
- [A date range in a dying run's last playlist was lost](bugs/last-date-range-lost.md)
- [In a ring of names, a late segment got the last turn's bytes](bugs/last-turn-of-a-ring.md)
- [A discontinuity that was 50 ms late broke an unnamed run in two](bugs/late-discontinuity.md)
- [An old upload put the end off, and an end cut a run off](bugs/late-end.md)
- [An undated variant that was late ended short of the others](bugs/late-rendition-ends-short.md)
- [A variant whose first playlist was held up left its ladder for good](bugs/late-variant-apart.md)
- [A length that the next playlist corrects was published as 0](bugs/length-comes-later.md)
- [Four limits were used up by the past](bugs/limits-never-freed.md)
- [A segment that was listed before a ceiling was fetched last](bugs/listed-segment-goes-last.md)
- [`check` and `restart` accepted a `listen` at which no node calls](bugs/listen-where-no-node-calls.md)
- [An edge that could reach a shield was never served](bugs/live-edge-never-served.md)
- [A lone playlist that comes back under another name cannot be watched](bugs/lone-playlist-renamed.md)
- [A blocking reload got no answer under a long target duration](bugs/long-block-unanswered.md)
- [With a long `delta` every end marker is late](bugs/long-delta-delays-the-end.md)
- [An edge with many channels could not get its site lowered](bugs/long-ladder-drops-reports.md)
- [The pacer stalled viewers whose paths had only grown longer](bugs/longer-paths-stall.md)
- [A lossy relay kept its cell waiting](bugs/lossy-relay-keeps-its-cell.md)
- [`status` saw nothing wrong while a listed segment was lost](bugs/lost-file-unreported.md)
- [Where requests are the limit, a loss of capacity stalled viewers](bugs/lowering-saves-only-bytes.md)
- [A backup listed an ad marker again that the main had listed](bugs/marker-twice-at-a-takeover.md)
- [After a change of encoder the master was untrue of what was listed](bugs/master-after-change.md)
- [A restart with another codec put its first segment under the old master](bugs/master-after-first-playlist.md)
- [A changed master that went to another origin was never used](bugs/master-at-another-origin.md)
- [After a take-down, a new run had the old run's master](bugs/master-during-a-take-down.md)
- [An edge whose viewers could be moved lowered its site](bugs/moves-end-in-lowering.md)
- [A named run that began again with the same bytes was not listed](bugs/named-restart-on-the-same-input.md)
- [Each new leader put the raise of a ceiling off](bugs/new-leader-puts-a-raise-off.md)
- [A redirected newcomer was held until its player gave up](bugs/newcomer-held-twice.md)
- [An event that another container began had the last event's settings](bugs/next-event-keeps-old-settings.md)
- [In a ring of names, a lost segment got the next turn's bytes](bugs/next-turn-of-a-ring.md)
- [Two short unnamed processes with no rendition in common](bugs/no-rendition-in-common.md)
- [Faults of relays and shields lowered a site](bugs/node-faults-lower-a-site.md)
- [A named run that began again and changed origin replayed its last life](bugs/numbers-begin-again-elsewhere.md)
- [A named run whose numbers or names began again](bugs/numbers-begin-again.md)
- [An origin with an old disk voted, and acknowledged segments vanished](bugs/old-disk-votes.md)
- [Init segments, keys and slates were forgotten after ten minutes](bugs/old-files-forgotten.md)
- [An ended run's master replaced the live one](bugs/old-master.md)
- [An old order was obeyed again](bugs/old-order-obeyed-again.md)
- [An upgrade left old programs running, without a word](bugs/old-programs-unnoticed.md)
- [One channel's playlists stopped every channel](bugs/one-channel-stops-all.md)
- [One client made a router refuse newcomers while every edge was empty](bugs/one-client-takes-routers-turns.md)
- [In a site of nine edges or more, one overloaded edge was never relieved](bugs/one-edge-of-many-never-relieved.md)
- [French viewers were given English](bugs/one-language-for-another.md)
- [Uploads of one name took memory by their square](bugs/one-name-squared.md)
- [An order for a channel that nobody sends to took a channel's place](bugs/order-takes-a-channels-place.md)
- [The token of one order was good for any order, for ever](bugs/order-token-lasts.md)
- [Where the bound on origin fetches is still broken](bugs/origin-bound-that-is-left.md)
- [One faulty shield made origin fetches grow with the number of sites](bugs/origin-fetches-grow-with-sites.md)
- [An origin could not catch up with a large timeline](bugs/origin-never-catches-up.md)
- [An origin under a memory cap died where it should have refused](bugs/origin-outgrows-memory-cap.md)
- [A restarted origin never caught up while the stream ran](bugs/origin-stuck-behind-a-large-entry.md)
- [One folder of another history overwrote two sound origins](bugs/other-history-overwrites.md)
- [ffmpeg and GStreamer got segments that they could not decode](bugs/other-init.md)
- [A channel with keys for access tokens was open to all](bugs/paid-channel-open.md)
- [All three origins missed a copy that nobody needed](bugs/phantom-missing-copy.md)
- [A first playlist that came twice began two runs](bugs/phantom-run.md)
- [No origin ever knew that it was behind a proxy](bugs/proxy-never-noticed.md)
- [Rare untrue replies in rough broadcasts](bugs/rare-untrue-replies.md)
- [The README's push ended with its origin](bugs/readme-push-dies.md)
- [Viewers on HTTPS were redirected to plain HTTP, or to a name without a certificate](bugs/redirect-leaves-https.md)
- [A redirect admitted to a paid channel long after its token had expired](bugs/redirect-outlives-token.md)
- [Newcomers were sent to an edge that had died 6 s ago](bugs/redirects-to-a-dead-edge.md)
- [An init segment that was replaced during a take-down stayed in force](bugs/refused-replacement.md)
- [A segment that only waited for its turn was refused as too late](bugs/refused-while-waiting.md)
- [A rehearsal blamed a site for another site's crowd](bugs/rehearsal-blames-another-site.md)
- [The rehearsal's report said untrue things](bugs/rehearsal-blames-the-cluster.md)
- [A rehearsal passed after a crash, and gave no verdict on a loss](bugs/rehearsal-passes-a-crash.md)
- [`rekey` put a running host beyond the reach of any command](bugs/rekey-strands-running-host.md)
- [Sound edges waited for relays whose own links were bad](bugs/relays-hold-up-their-cell.md)
- [`remove` ended playback on one machine](bugs/remove-ends-playback.md)
- [Repair never ended on a slow link](bugs/repair-never-ends.md)
- [An origin said that it was repaired while it lacked segments](bugs/repaired-too-soon.md)
- [A rendition lists its last segment twice at a restart](bugs/repeat-at-a-restart.md)
- [Sixteen HTTP/2 connections stalled every viewer of a loop](bugs/repeated-header.md)
- [A restart's subtitles were lost if they all came before its video](bugs/repeated-subtitles-lost.md)
- [`replace-origin` dropped `advertise` and a chosen `data_dir` without a word](bugs/replace-origin-drops-settings.md)
- [A replaced key or init segment went with the wrong segments](bugs/replaced-key.md)
- [A request to a machine that goes silent freezes stock players](bugs/request-to-a-silent-machine.md)
- [`restart` after an edit of an origin's port stopped the stream for good](bugs/restart-after-a-new-port.md)
- [A restart on the same input was not seen after an upgrade](bugs/restart-after-upgrade.md)
- [A named run that began again at its last number lost a segment and its discontinuity](bugs/restart-at-the-last-number.md)
- [`restart` cut all three copies of one long segment](bugs/restart-cuts-all-copies.md)
- [`restart` gave up on an origin that was still reading its folder](bugs/restart-gives-up-on-a-large-folder.md)
- [One client that keeps starting again takes the places of many](bugs/restart-loop-takes-places.md)
- [Restart cases that an earlier release got right had been deleted or bent](bugs/restart-tests-deleted.md)
- [A restarted main was taken for dead before its first video was due](bugs/restarted-main-taken-for-dead.md)
- [An origin that had just restarted let a dead process's files into the next run](bugs/restarted-origin-misdates.md)
- [Processes that shared one run number were mixed up](bugs/restarts-under-one-run.md)
- [Origins that were restored from a backup rewrote listed entries](bugs/restore-rewrites-entries.md)
- [A longer retention was accepted and ignored](bugs/retention-ignored.md)
- [A restart lost its first segments when its first playlist had to be sent again](bugs/retried-first-playlist.md)
- [A herd of requests for one old segment cost over 100 origin fetches](bugs/rewind-herd.md)
- [A ring of names listed old bytes after 16 turns](bugs/ring-after-many-turns.md)
- [Identical copies of an unnamed ring were taken for copies that differ](bugs/ring-in-copies.md)
- [A ring of names stopped if its files were uploaded ahead](bugs/ring-uploaded-ahead.md)
- [A roll-back erased all that was published since the upgrade](bugs/roll-back-erases.md)
- [After a command as root no node could start](bugs/root-takes-the-files.md)
- [`rotate everything` said "nothing was changed" after it had replaced every secret](bugs/rotation-before-the-edit.md)
- [After a restore, a packager that ran on was listed with the backup's init segment or key](bugs/run-outlives-a-restore.md)
- [Two silent runs took turns on air for ever](bugs/runs-take-turns.md)
- [One label could begin any number of runs](bugs/runs-without-limit.md)
- [The scrub never read the disk](bugs/scrub-reads-page-cache.md)
- [The scrub was too slow for one real channel](bugs/scrub-too-slow.md)
- [Encrypted packed audio was spliced unchecked](bugs/sealed-audio-spliced.md)
- [For 20 s after a raise of the ceiling, a new loss was not answered](bugs/second-loss-unanswered.md)
- [A second fault held a live segment up for seconds](bugs/second-shield-fault-holds-a-segment.md)
- [Traffic secrets of closed TLS connections stayed in memory](bugs/secrets-in-freed-memory.md)
- [A reload did not say that a live event keeps its settings](bugs/settings-wait-unannounced.md)
- [A short `log_history` paused publishing](bugs/short-history-pauses.md)
- [With operator_ends, Chromium looped a short last segment](bugs/short-last-loops.md)
- [The right key was refused for segments with an unusual extension](bugs/short-padding.md)
- [The short piece before a discontinuity was refused](bugs/short-piece-refused.md)
- [An unnamed ring lost a short segment at a late discontinuity](bugs/short-segment-at-a-late-discontinuity.md)
- [A reload during a start ended the node](bugs/signals-at-start.md)
- [Strangers on `control_port` took the descriptors kept for files](bugs/silent-connections-take-descriptors.md)
- [A slate was listed after all three origins had deleted it](bugs/slate-deleted.md)
- [A slow provider stalled the viewers of other providers](bugs/slow-provider.md)
- [Two dozen slow viewers lowered a site and closed an idle edge](bugs/slow-viewers-lower-a-site.md)
- [Three small faults of the commands](bugs/small-command-faults.md)
- [A cache that needed a large snapshot never caught up](bugs/snapshot-never-finishes.md)
- [A cache took a snapshot of any size](bugs/snapshot-without-limit.md)
- [The first viewers get a master with only the sound](bugs/sound-before-the-master.md)
- [After a restart with another ladder, a video playlist listed sound](bugs/sound-in-a-video-playlist.md)
- [A source whose video had died kept the air with its sound](bugs/sound-keeps-the-air.md)
- [Sound or subtitles were offered as the only variant](bugs/sound-offered-as-variant.md)
- [A shield's failed requests counted long after its fault](bugs/spent-requests-outlast-a-fault.md)
- [A retired key stayed in force on one edge, unnoticed](bugs/stale-keys-unnoticed.md)
- [Playing viewers stalled when a link filled or narrowed](bugs/stalls-under-overload.md)
- [A variant that was stood in for lost an open date range early](bugs/stand-in-loses-a-date-range.md)
- [A stand-in showed the wrong moment of the match](bugs/stand-in-wrong-moment.md)
- [Relays that were short of processor time lowered their site](bugs/starved-relays-lower-the-site.md)
- [`status` showed the channels of an origin that was kept out](bugs/status-of-another-history.md)
- [A stranger could put a terminal control into `tidewave status`](bugs/status-prints-controls.md)
- [A channel whose video had stopped was reported as healthy](bugs/stopped-video-looks-healthy.md)
- [On a halved link, old transfers starved beside new ones](bugs/stuck-transfers-starve.md)
- [An edge that only stuttered lowered its site](bugs/stuttering-edge-lowers-its-site.md)
- [`switch` said "done", held the playlists, and was dropped](bugs/switch-dropped.md)
- [A take-down held up another channel's segment](bugs/take-down-holds-equal-bytes.md)
- [A take-down freed no file that had never been listed](bugs/take-down-kept-unlisted-files.md)
- [A takeover made two discontinuities](bugs/takeover-two-breaks.md)
- [A test's server ran on while its fixture was destroyed](bugs/test-server-outlives-its-fixture.md)
- [ffmpeg lost segments and its end marker over HTTPS](bugs/ticket-cuts-uploads.md)
- [Whole tokens reached the access log](bugs/tokens-in-access-log.md)
- [A site whose edges have a few viewers each was never lowered](bugs/too-few-to-be-lowered.md)
- [A player with too little buffered stalls when an edge goes silent](bugs/too-little-buffered.md)
- [A cluster took more channels than it could publish in time](bugs/too-many-channels.md)
- [MPEG-TS was listed under an fMP4 init segment](bugs/ts-under-map.md)
- [Two commands at once stopped two origins, or lost a key](bugs/two-commands-at-once.md)
- [Two processes of one edge sent playlists backwards](bugs/two-processes-of-one-edge.md)
- [Unnamed runs got a dead process's init segment, or a row of gaps, after a stall](bugs/unnamed-after-a-stall.md)
- [Behind a proxy, an unnamed restart was listed with another process's files](bugs/unnamed-behind-proxy.md)
- [Unnamed crash loops](bugs/unnamed-crash-loops.md)
- [Unnamed runs were refused, or held up, with no fault of their own](bugs/unnamed-refusals.md)
- [An unnamed ring of names listed an upload from the turn before](bugs/unnamed-ring.md)
- [One unnamed process was taken for two](bugs/unnamed-run-split.md)
- [Unnamed runs were listed on guesses](bugs/unnamed-runs-guessed.md)
- [A playlist got 200 though a segment was never published](bugs/untrue-200.md)
- ["Came too late" for a segment that had not](bugs/untrue-refusal.md)
- [`up` started a node again that `remove` or `replace-origin` had stopped](bugs/up-starts-a-removed-node.md)
- [`up` stopped every node when it could not print, or got SIGHUP](bugs/up-stops-every-node.md)
- [The upgrade from 919eca0 could ignore a new key, or refuse a packager for good](bugs/upgrade-forgets-addresses.md)
- [After an upgrade, a late variant gave its ladder a discontinuity too many](bugs/upgrade-inherits-a-wrong-place.md)
- [Variants that were cut alike were separated for the rest of the event](bugs/variants-apart.md)
- [Viewers who could not be moved waited 3 s for a ceiling](bugs/viewers-who-cannot-be-moved.md)
- [After a retry, playlists heard that a listed segment was awaited](bugs/waiting-after-a-retry.md)
- [An edit that waited for a restart made commands stop the stream](bugs/waiting-edit-breaks-commands.md)
- [One origin's wrong wall clock made a restart out of nothing](bugs/wall-clock-makes-restart.md)
- [The watch page understated the delay after a reload](bugs/watch-page-delay.md)
- [The watch page kept its figures through an outage](bugs/watch-page-figures.md)
- [The watch page played on after an outage, though it was paused](bugs/watch-page-unpauses.md)
- [What a stolen edge can do, and keeps](bugs/what-a-stolen-edge-keeps.md)
- [One edge's wrong clock made sound edges refuse its viewers](bugs/wrong-clock-expires-sessions.md)

## Since 0.3.0

- [Alerts missed routers' refusals, and a stall beside a cut-off origin](bugs/alerts-that-stayed-silent.md)
- [Under HS256, a new `entry_audience` ended no session](bugs/audience-ends-no-session.md)
- [Clips lack sound after a discontinuity that the audio has first](bugs/audio-discontinuity-first.md)
- [Audio that returned in an ad was listed in the ad before](bugs/audio-returns-in-an-earlier-ad.md)
- [Repair and rewinds filled the origins' links, and live viewers stalled](bugs/background-fills-origins-links.md)
- [A backlog that began before an end was lost whole](bugs/backlog-across-an-end.md)
- [A source went on air with its backlog](bugs/backlog-goes-on-air.md)
- [Backlog has one time (open)](bugs/backlog-has-one-time.md)
- [A backlog put audio a segment off its video](bugs/backlog-shifts-a-copys-dates.md)
- [`bind_session` left running sessions unbound](bugs/binding-misses-running-sessions.md)
- [An edge with no country database ignored a blackout](bugs/blackout-fails-open.md)
- [A change was decided twice after a snapshot](bugs/change-made-twice.md)
- [One channel's changing settings held up every channel's revocations](bugs/changes-hold-up-revocations.md)
- [A clip that began at a segment's date froze hls.js](bugs/clip-on-a-cut.md)
- [A small step of an edge's clock stopped its replays](bugs/clock-step-ends-the-lease.md)
- [A pause cut a body after `Connection: close`](bugs/close-cuts-a-body.md)
- [An edge that closed its port cut HTTP/2 bodies](bugs/closing-port-cuts-http2-bodies.md)
- [Commands forgot joined edges](bugs/commands-forget-joined-edges.md)
- [A flood can close the operator's handshake](bugs/control-port-flood.md)
- [A journal that 0.3.0 had converted did not open](bugs/converted-journal-does-not-open.md)
- [A session was not limited by what its requests cost](bugs/costly-requests-with-a-session.md)
- [In the first second of a cut, an edge refused a crowd by an old rule](bugs/crowd-refused-by-an-old-rule.md)
- [dash.js waited 28 s if it joined as an event began](bugs/dash-at-kick-off.md)
- [DASH dropped a segment at the end of a clear lead](bugs/dash-clear-lead.md)
- [One request for a DASH clip killed an edge](bugs/dash-clip-kills-edge.md)
- [DASH clips lacked audio, were short, or got 404](bugs/dash-clip-lacks-audio.md)
- [A DASH clip lacked a last segment of a few frames, and its ad cue](bugs/dash-clip-lacks-short-end.md)
- [A DASH clip lost its video where the sound had dropped out](bugs/dash-clip-of-a-dropout.md)
- [DASH players froze after an outage](bugs/dash-clock-after-an-outage.md)
- [A break that was announced ahead stood in the wrong period](bugs/dash-cue-in-the-wrong-period.md)
- [DASH lost an ad cue that stood on a short segment](bugs/dash-cue-on-a-short-segment.md)
- [One ad break became an event for each of its segments](bugs/dash-cue-repeated.md)
- [No player could play an MPD whose timestamps began late](bugs/dash-empty-edit.md)
- [DASH frozen after an outage (open)](bugs/dash-frozen-after-an-outage.md)
- [A test sought where dash.js can hang](bugs/dash-js-hangs-at-a-seek.md)
- [dash.js went back and paused, where it should have ended](bugs/dash-js-pauses-at-the-end.md)
- [A period names the wrong key for its first audio segment](bugs/dash-key-of-the-period.md)
- [DASH left out seconds between the video's discontinuity and the audio's](bugs/dash-long-audio-at-a-discontinuity.md)
- [DASH players did not report an event's end](bugs/dash-never-ends.md)
- [After lost audio, DASH leaves out a segment that has most of its sound](bugs/dash-resumes-late.md)
- [Stereo and 5.1 shared an adaptation set](bugs/dash-surround-with-stereo.md)
- [A segment timeline had overlaps and gaps of 1 ms](bugs/dash-timeline-overlaps.md)
- [DASH left out time where variants were cut unequally](bugs/dash-unequal-cuts.md)
- [One demanding connection took half of a busy loop](bugs/demanding-was-a-promotion.md)
- [A replay from disk doubled a cache's memory](bugs/disk-reads-double-memory.md)
- [A copy that had diverged was listed if it came first](bugs/diverged-copy-listed-first.md)
- [One downloader stalled start-over viewers and the watch page](bugs/downloader-stalls-start-over.md)
- [`drain` took the edges' only shield if the operator could not reach it](bugs/drain-of-an-unheard-shield.md)
- [A dropped language left its listeners only gaps](bugs/dropped-language.md)
- [After a restart with another ladder, viewers got gaps for ever](bugs/dropped-variant-gets-gaps.md)
- [Two encoders at one URL were mixed](bugs/encoders-mixed-at-one-url.md)
- [`tidewave end` did not hold against an encoder that had just started](bugs/end-before-a-first-playlist.md)
- [An ended event's last segments were never read from disk](bugs/ended-tail-not-read-from-disk.md)
- [A listed entry changed when a page expired](bugs/entry-changes-at-expiry.md)
- [A packager took up to 5 s to move between distant origins](bugs/equal-masters-queue.md)
- [An escaped time got 400](bugs/escaped-time.md)
- [An ETag came back after a restore](bugs/etag-recurs-after-a-restore.md)
- [A file that could not be deleted was forgotten](bugs/failed-deletions-forgotten.md)
- [Failed fetches counted as proof that a page was lost](bugs/failed-fetch-loses-a-page.md)
- [After a hole in the feed, the audio was gaps for good](bugs/feed-hole-leaves-audio-behind.md)
- [ffmpeg could not play DASH](bugs/ffmpeg-cannot-play-dash.md)
- [What fresh seeds of the generator found](bugs/finds-of-fresh-seeds.md)
- [What the long sweep found with 2,000 seeds again](bugs/finds-of-the-long-sweep.md)
- [The first viewers got a master with no video, or with one variant](bugs/first-master-lacks-video.md)
- [A new channel's revocations lasted a day (partly open)](bugs/first-revocations-last-long.md)
- [A site whose edges were all stale or draining held no floating address](bugs/floating-addresses-vanish.md)
- [An edge of a history that was given up counted as having confirmed an order](bugs/forked-edge-confirms.md)
- [A fresh clip's playlist got 404](bugs/fresh-clip-gets-404.md)
- [A fresh DASH clip lacked its last segment](bugs/fresh-dash-clip-is-short.md)
- [A fresh range had no audio if that lagged](bugs/fresh-range-lacks-audio.md)
- [A thawed edge answered blocking reloads from its old timeline (partly open)](bugs/frozen-blocking-reload.md)
- [A restart at a fixed URL went unseen if its dates went on](bugs/gapless-restart.md)
- [A given-up folder and an old backup outvoted the kept history](bugs/given-up-history-wins.md)
- [One greedy session stalled everybody on a narrow link](bugs/greedy-on-a-narrow-link.md)
- [`reload` applied a bad file on the nodes that accepted it](bugs/half-a-reload.md)
- [Half a segment of fMP4 stops ffmpeg and playbin3](bugs/half-a-segment.md)
- [One client's HEADs fill the uplink, and stall start-over viewers](bugs/heads-fill-the-uplink.md)
- [Edges took healthy sites for dead](bugs/healthy-sites-taken-for-dead.md)
- [Strangers' held requests took all of a stale edge's connections](bugs/held-refusals-take-connections.md)
- [A hinted part gets 404 when the encoder restarts](bugs/hint-at-a-restart.md)
- [Hole within a period (open)](bugs/hole-within-a-period.md)
- [A hung cache disk stalled viewers of the past](bugs/hung-cache-disk-stalls.md)
- [With a hung cache disk, a node neither started nor restarted](bugs/hung-cache-disk-stops-a-start.md)
- [One hung shield made joined edges miss a reload for a minute](bugs/hung-shield-stops-joined-reloads.md)
- [I-frame ranges held only sound while the picture was black](bugs/i-frame-holds-sound.md)
- [P frames were listed as key frames](bugs/i-frame-is-predicted.md)
- [An interrupted `restart` undrained an edge](bugs/interrupted-restart-undrains.md)
- [An expired join token could still read control ports](bugs/invitation-reads-control-ports.md)
- [A joined edge got retired keys](bugs/joined-edge-gets-retired-keys.md)
- [A joined edge went back to an older cluster.toml](bugs/joined-edge-goes-back.md)
- [Joined edges kept an old file when a change came by restarts (partly open)](bugs/joined-edge-keeps-old-file.md)
- [A joined edge went on asking a shield that had been revoked](bugs/joined-edge-misses-a-rekey.md)
- [A variant that joined at a restart stayed out of step with its ladder](bugs/joiner-out-of-step.md)
- [A key in a `data:` URI reached the cache disks](bugs/keys-on-cache-disks.md)
- [A restore that was killed and run again forgot later rules](bugs/killed-restore-forgets-rules.md)
- [A rendition that lagged lost its first segments at each restart](bugs/lag-at-a-restart.md)
- [A lagging variant shifted clips after a takeover with a wrong clock](bugs/lag-shifts-a-wrong-clock.md)
- [A lagging copy that went back got 200 ahead of its file](bugs/lagging-copy-goes-back.md)
- [A variant that lags stays out of the MPD](bugs/lagging-variant-leaves-mpd.md)
- [One start-over through large pages killed an edge](bugs/large-pages-kill-an-edge.md)
- [A low-latency event's end gave Shaka Player a fatal error](bugs/last-hint-fails-shaka.md)
- [hls.js never ended a stream whose last segment had a frame or two](bugs/last-segment-taken-for-a-gap.md)
- [`SourceDied` never fired for a channel's last source](bugs/last-source-dies-unseen.md)
- [The last stand-in of a run that has stopped is late](bugs/last-stand-in-late.md)
- [A late language was replaced by another](bugs/late-language-replaced.md)
- [An interrupted `revoke --lift` undid a later revocation](bugs/late-lift-undoes-a-revocation.md)
- [A retention that was raised after the last upload was ignored](bugs/late-retention-ignored.md)
- [Sessions ended when the origins restarted and their link to the shields was late](bugs/late-shields-end-sessions.md)
- [Sound that began late left the first viewers silent](bugs/late-sound.md)
- [Leap empties the MPD (open)](bugs/leap-empties-the-mpd.md)
- [Leap hides an event (open)](bugs/leap-hides-an-event.md)
- [A leap in the timestamps is listed as one long segment (open)](bugs/leap-in-one-segment.md)
- [`take-down` names too early a time if `lease` was just lowered (open)](bugs/lease-lowered-in-a-cut.md)
- [`revoke --lift` missed a revocation by id that 0.3.0 had stored](bugs/lift-misses-old-revocation.md)
- [A switch between locked encoders tore a segment and repeated it](bugs/locked-switch-tears.md)
- [A step of an edge's clock that was longer than the lease stopped its replays](bugs/long-clock-step-ends-the-lease.md)
- [A long segment was taken for a jump of the clock](bugs/long-segment-shifts-clips.md)
- [A variant's long segment repeated its stand-ins](bugs/long-variant-repeats.md)
- [An edge's loops closed their ports apart](bugs/loops-close-apart.md)
- [An origin takes a lossy link for a full one](bugs/lossy-link-looks-full.md)
- [A file that no origin had blocked every restart of an origin](bugs/lost-file-blocks-restart.md)
- [Low-latency viewers stall at three faults](bugs/low-latency-stalls.md)
- [A site was lowered when a cut healed](bugs/lowered-after-a-cut.md)
- [One session's made-up ranges got others' clips refused](bugs/made-up-ranges-refuse-others.md)
- [One client's many sessions fill the uplink, and stall start-over viewers](bugs/many-sessions-fill-the-uplink.md)
- [One client's many sessions took all places for ranges](bugs/many-sessions-take-the-ranges.md)
- [A new master rewrote listed periods](bugs/master-rewrites-periods.md)
- [A converted journal was checked only by numbers and checksums](bugs/migration-verifies-little.md)
- [The MPD lists a gap (open)](bugs/mpd-lists-a-gap.md)
- [The MPD's property test failed by chance](bugs/mpd-property-fails-by-chance.md)
- [A request for an MPD crashed edges](bugs/mpd-reads-past-a-track.md)
- [The MPD stopped for good once audio had been 6 s late](bugs/mpd-stops-when-audio-lags.md)
- [The watch page's native player failed at an event's start](bugs/native-player-at-kick-off.md)
- [A restart under one number was listed with the old init segment](bugs/new-list-keeps-the-old-init.md)
- [Edges refused new sessions after a cold start](bugs/new-session-refused.md)
- [Behind the manual's nginx, a crowd waited 5 s for a key](bugs/nginx-key-queue.md)
- [The manual's nginx served old playlists](bugs/nginx-old-playlists.md)
- [A stream that ran through the upgrade from 0.2.0 got no DASH](bugs/no-dash-after-upgrade.md)
- [Fresh sweeps listed five numbered broadcasts wrongly](bugs/numbered-runs-in-fresh-sweeps.md)
- [A packager that numbered anew was told that it was too late](bugs/numbers-that-begin-again.md)
- [A shield's old disk made its file the newest](bugs/old-disk-becomes-newest.md)
- [`status` missed a node with an old `session_lifetime`](bugs/old-lifetime-unnoticed.md)
- [Bug: the command for one file puts the sound late](bugs/one-file-out-of-step.md)
- [One faulty origin evicted live edges](bugs/one-origin-evicts-edges.md)
- [One session took all of an edge's connections](bugs/one-session-takes-all-connections.md)
- [One machine's slow link lowered everybody else](bugs/one-slow-address.md)
- [`drain` took the only shield that the edges reached](bugs/only-reachable-shield.md)
- [Origins that caught up delayed the channel with priority again](bugs/origins-take-queueing-for-usual.md)
- [After a restore, origins waited for a shield that had stopped](bugs/origins-wait-for-a-dead-shield.md)
- [An outage that began between two renditions lost a segment](bugs/outage-between-renditions.md)
- [An overflow CDN's key opened paid channels](bugs/overflow-key-opens-paid-channels.md)
- [Pages that send credentials could not play from a CDN](bugs/overflow-with-credentials.md)
- [A start-over playlist got 503 as its oldest page expired](bugs/page-expires-under-a-request.md)
- [Eight things that the pages said or did wrongly](bugs/pages-mislead.md)
- [Shared caches could keep a paid channel's segments](bugs/paid-segments-not-private.md)
- [Parts were listed that are longer than PART-TARGET](bugs/part-over-target.md)
- [Viewers could fetch the past of a channel with no rewind](bugs/past-by-guessed-numbers.md)
- [The past was offered with the newest master](bugs/past-has-the-newest-master.md)
- [Strangers at many addresses can hold newcomers' places (open)](bugs/places-held-by-strangers.md)
- [A player was left at an edge's own address](bugs/player-left-at-a-loopback-address.md)
- [Some players stop when their site dies](bugs/players-with-no-way-out.md)
- [An admitted viewer's playlist can get 503](bugs/playlist-refused.md)
- [A killed edge's port outlived its connections](bugs/port-outlives-its-connections.md)
- [`priority` did not help when the disks were short](bugs/priority-at-the-disk.md)
- [Probes of a nearly full link lowered its site](bugs/probes-of-a-full-link.md)
- [A cache that obeys RFC 9111 could reuse no pull](bugs/pulls-not-storable.md)
- [A running push kept calling a replaced origin's old address](bugs/push-calls-a-replaced-origin.md)
- [A clock that was set back kept push off the air](bugs/push-clock-set-back.md)
- [Push dropped uploads that were named in the query](bugs/push-dropped-file-queries.md)
- [Push forgot init segments during an ad break](bugs/push-forgot-init-segments.md)
- [Push exited with 0 after a loss](bugs/push-hid-losses.md)
- [A hung disk under push's spool stopped the stream](bugs/push-hung-disk.md)
- [Push went on with a retired token](bugs/push-kept-retired-token.md)
- [Push lost the last segment of GStreamer's hlssink](bugs/push-lost-hlssinks-last-segment.md)
- [Push hid one loss behind another, and reported one that was none](bugs/push-misreports-losses.md)
- [Push misses a restart with numbers from the clock](bugs/push-missed-a-restart.md)
- [Push repeated one encoder's video when another restarted](bugs/push-repeated-a-living-rendition.md)
- [Another local user can upload through a bare {url} (open)](bugs/push-secret-in-process-list.md)
- [A script that was slow to fail ended the event](bugs/push-slow-failure-ended-event.md)
- [What push held died with it](bugs/push-spool-died-with-it.md)
- [Push did not stop while its feed was silent](bugs/push-stop-hung.md)
- [Stopping push's service lost the last segment](bugs/push-stop-signalled-twice.md)
- [Push gave a segment the wrong key](bugs/push-wrong-key.md)
- [After `retention` was raised, older replays stopped when the origins did](bugs/raised-retention-needs-origins.md)
- [Playing by time listed what was about to expire](bugs/range-about-to-expire.md)
- [A range that was still to come began too early](bugs/range-begins-early.md)
- [A range lost a segment](bugs/range-lacks-a-segment.md)
- [A range can list segments outside it](bugs/range-runs-over.md)
- [Full edges that knew their links stalled with no fault](bugs/rated-full-edges-stall.md)
- [The manual's SRT and RTMP recipes put any stranger on air](bugs/recipes-admit-strangers.md)
- [Routers sent newcomers to a drained edge's closed port](bugs/redirect-to-a-drained-edge.md)
- [A router or edge that was cut off refused viewers by an old rule](bugs/refused-by-an-old-rule.md)
- [Segments that a take-down had refused went on air after `allow`](bugs/refused-segments-after-allow.md)
- [A playlist was refused, and then published](bugs/refused-yet-published.md)
- [`take-down` counted an edge behind a rejecting firewall as confirmed](bugs/rejecting-edge-counts-as-confirmed.md)
- [`remove` took an edge from a player that had just joined](bugs/remove-misses-a-new-player.md)
- [A replay began where a variant had joined](bugs/replay-begins-where-a-variant-joined.md)
- [A slate took the sound from a whole replay](bugs/replay-without-sound.md)
- [Without origins, uncached segments got all new replays refused](bugs/replays-refused-without-origins.md)
- [`restart` mixed versions that refuse each other](bugs/restart-across-versions.md)
- [An origin restarted into a `data_dir` that it could not use](bugs/restart-into-a-bad-folder.md)
- [`restart` went into a version that only the hosts had](bugs/restart-into-another-version.md)
- [`restart` stopped a joined edge that could not start again](bugs/restart-strands-joined-edge.md)
- [`restore` overlooked a paused joined edge](bugs/restore-beside-a-paused-edge.md)
- [A restore dropped the backup's stored settings](bugs/restore-drops-the-backups-settings.md)
- [Two more ways for a restore to undo a setting](bugs/restore-forgets-a-repeat.md)
- [A restore could not tell when a rule was given](bugs/restore-has-no-dates-for-rules.md)
- [`restore` left a disk full](bugs/restore-leaves-a-full-disk.md)
- [`restore` overlooked joined edges that still ran](bugs/restore-misses-joined-edges.md)
- [`restore` overlooked the edge that had joined last](bugs/restore-misses-the-last-join.md)
- [`restore` took a backup whose journal was cut short](bugs/restore-takes-a-cut-journal.md)
- [`restore` took a backup with damaged segments](bugs/restore-takes-damaged-files.md)
- [`restore` kept older rules, and claimed to keep some that it had not seen](bugs/restore-takes-the-wrong-rules.md)
- [A restore undid revocations, take-downs and paid settings](bugs/restore-undoes-denials.md)
- [`restore` refused a backup with 2,000 stored channels](bugs/restore-with-full-tables.md)
- [A retired ingest token still published what was waiting](bugs/retired-token-publishes.md)
- [The runbook's rotation of `entry` threw out every paying viewer](bugs/retirement-ends-sessions.md)
- [Overflow URLs and cut-off edges outlive a revocation (open)](bugs/revocation-is-outlived.md)
- [One channel's key revoked another's viewers](bugs/revocation-reaches-other-channels.md)
- [Revocations took 32 times their stated memory](bugs/revocations-fill-caches.md)
- [A revoked session came back when `session_lifetime` was raised again](bugs/revoked-sessions-revive.md)
- [Viewers who rewound killed an edge](bugs/rewinders-abort-an-edge.md)
- [Viewers who sought back outranked all live viewers](bugs/rewinders-outrank-live.md)
- [One origin's hung disk stalled all who played the past](bugs/rewinds-wait-for-a-hung-origin.md)
- [On one machine, `rotate` often failed beside joined edges](bugs/rotation-outruns-a-shield.md)
- [Routers closed idle connections after 3 s](bugs/routers-close-early.md)
- [Bug: the RTMP recipe gave up after 10 s, not 5](bugs/rtmp-gives-up-late.md)
- [The RTMP recipe stayed off the air after a sender went silent](bugs/rtmp-sender-goes-silent.md)
- [Bug: `save` never got past a silent site](bugs/save-beside-a-silent-site.md)
- [Bug: `save` exited with 0 and half the match](bugs/save-from-a-stale-edge.md)
- [`save` exited with 0 though an event of its range had expired](bugs/save-misses-an-expired-event.md)
- [A name's second address was never tried](bugs/second-address-never-tried.md)
- [A second restore undid a take-down from before an upgrade](bugs/second-restore-after-an-upgrade.md)
- [A second restore made a paid channel free](bugs/second-restore-frees-a-channel.md)
- [An upload that the network held up went on air after `allow` (partly open)](bugs/sent-before-allow.md)
- [A session that began at a cut-off edge lost the length of the cut](bugs/session-begun-in-a-cut.md)
- [On an upgraded cluster, `restore` did not end sessions](bugs/sessions-of-an-unnamed-history.md)
- [Sessions do not age while the origins are down (open)](bugs/sessions-outlast-their-end.md)
- [Sessions outlived folders that were put back by hand](bugs/sessions-outlive-a-restore.md)
- [Shaka Player keeps asking a dead CDN for one segment](bugs/shaka-clings-to-a-dead-cdn.md)
- [Shaka Player can miss the end of an event](bugs/shaka-misses-the-end.md)
- [Shaka Player shuns its backup for a minute](bugs/shaka-shuns-its-backup.md)
- [`status` missed sharers on an overflow CDN, and listed honest viewers](bugs/sharers-miscounted.md)
- [A shield exited if its file was replaced while it started](bugs/shield-reads-its-file-twice.md)
- [Shields reported their file for ever, and a dead one held the new file back](bugs/shields-report-for-ever.md)
- [Shields filled their places for rewinds waiting for each other](bugs/shields-wait-for-each-other.md)
- [Over HTTP/2 an edge noticed a narrowed link seconds late](bugs/slices-hide-a-backlog.md)
- [A router with a slow clock locked out Bearer tokens](bugs/slow-clock-locks-out-tokens.md)
- [A slow uplink was taken for a backlog](bugs/slow-uplink-taken-for-a-backlog.md)
- [Ranges of under half a segment passed the pacer](bugs/small-ranges-pass-the-pacer.md)
- [An idle edge rationed small replies](bugs/small-replies-rationed.md)
- [Restarted edges each pulled their own snapshots over the uplink](bugs/snapshot-herd.md)
- [A snapshot of another history could leave old settings in force](bugs/snapshot-with-other-settings.md)
- [A splice just after a cut got two discontinuities](bugs/splice-after-a-cut.md)
- [Uploads that push had spooled passed for new ones](bugs/spooled-uploads-pass-for-new.md)
- [A shared session with one address at each edge is not reported (open)](bugs/spread-sharing-unseen.md)
- [A file that was copied out early stopped joins (partly open)](bugs/staged-file-stops-joins.md)
- [Sessions ended when one origin joined after the others had renamed the history](bugs/staggered-origins-end-sessions.md)
- [A starting or cut-off node judged viewers by rules that it did not have](bugs/stale-node-refuses-viewers.md)
- [A rehearsal passed though its viewers stalled](bugs/stalls-not-counted.md)
- [Shaka Player skipped 5 s of a start-over](bugs/start-over-skips.md)
- [Shaka Player skipped 5 s of a start-over through another CDN](bugs/start-over-through-a-cdn.md)
- [A stolen edge could block the rotation of the keys that it held](bugs/stolen-edge-blocks-rotation.md)
- [A stolen edge can copy sessions, and under HS256 make them (open)](bugs/stolen-edge-makes-sessions.md)
- [A stolen relay could give its cell a false timeline](bugs/stolen-relay.md)
- [A stolen shield can mislead every edge (open)](bugs/stolen-shield-misleads-all.md)
- [A backup that was taken by the runbook could be refused](bugs/stopped-origin-lacks-copies.md)
- [Stored settings failed open](bugs/stored-settings-fail-open.md)
- [Another server at a former edge's address blocked `rotate everything`](bugs/stranger-blocks-rotation.md)
- [Long subtitles hid a short outage](bugs/subtitles-hide-an-outage.md)
- [Late subtitles overlapped their gaps by more than is allowed](bugs/subtitles-slip.md)
- [Subtitles that were ahead turned the video into gaps](bugs/subtitles-turn-video-into-gaps.md)
- [Low-latency switches repeat what parts have shown (open)](bugs/switches-repeat-parts.md)
- [A takeover after an outage of all origins skips the backup's backlog](bugs/takeover-after-an-outage.md)
- [A takeover after a long outage outruns the live window (open)](bugs/takeover-outruns-the-window.md)
- [A takeover opened an ad break again](bugs/takeover-repeats-ad-break.md)
- [Some tests guessed their ports](bugs/tests-guess-their-ports.md)
- [A thawed edge that was cut off served replays beyond its lease](bugs/thawed-edge-outlives-its-lease.md)
- [Timestamps that went back at midnight got no discontinuity](bugs/timestamps-at-midnight.md)
- [A torn segment is listed longer than it is](bugs/torn-segment-overstated.md)
- [Bug: nginx gave gzip to clients that had not asked for it](bugs/two-vary-lines.md)
- [Two queues of a cache had no bound](bugs/unbounded-queues.md)
- [A vote that was never chosen made a restore undo lifts (partly open)](bugs/unchosen-vote-undoes-lifts.md)
- [A stopped rendition kept undated ranges from ending](bugs/undated-gaps-never-end.md)
- [Uneven syncs, or a slow leader, put every channel ever further behind](bugs/uneven-syncs.md)
- [A ladder that could not be read, and had no master, was never offered](bugs/unreadable-ladder-never-offered.md)
- [After an upgrade from 0.3.0, origins can differ about an older event (open)](bugs/upgrade-parts-the-origins.md)
- [After a low-latency event, origins missed parts that 0.3.0 had deleted](bugs/upgrade-wants-deleted-parts.md)
- [Chromium could not play through the manual's Varnish](bugs/varnish-answers-playlists-with-206.md)
- [The manual's Varnish cached nothing for viewers with cookies](bugs/varnish-cookies.md)
- [hls.js died on a master that named only its audio's codec](bugs/video-without-codecs.md)
- [Loss on viewers' own links closed an idle edge](bugs/viewers-own-loss.md)
- [Viewers waited for seconds beside greedy downloads](bugs/waits-beside-downloads.md)
- [Waits that held up no encoder put off takeovers by 30 s](bugs/waits-that-put-off-takeovers.md)
- [The watch page lost a viewer's place when its edge restarted](bugs/watch-page-loses-its-place.md)
- [After a start-over, the watch page promised the next event and did not play it](bugs/watch-page-never-plays-the-next.md)
- [An origin that lagged obeyed withdrawn keys](bugs/withdrawn-key-at-a-lagging-origin.md)
- [A withdrawn ingest key read a playlist back from an origin that lagged](bugs/withdrawn-key-reads-back.md)
- [A wrong clock cut ranges short](bugs/wrong-clock-cuts-ranges.md)
- [What the releases of fixes cost](cost-of-the-fixes.md)
- [Freezes that were only printed](freezes-that-were-only-printed.md)
- [Narrow uplinks, other ladders and rare cues in the generator](ingest-generator-uplinks.md)
- [Ingest no longer guesses who sent a file](ingest-no-inference.md)
- [Where the manual disagreed with itself](manual-contradictions.md)
- [Bodies and pages carry their own charge](memory-charges.md)
- [The open bugs in full](open-bugs.md)
- [Resolving a range once](ranges.md)
- [Restored tests of the generator, and what they find](restored-generator-tests.md)
- [Work that is only in the history](unreleased-work.md)
- [CI plays the whole overload sweep](whole-overload-sweep.md)
