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

- [An ad marker was listed twice](bug-ad-marker-twice.md)
- [An ad that was played again was cut off](bug-ad-played-again.md)
- [The loopback admin port answered any `Host`](bug-admin-port-answers-any-host.md)
- [With a separate audio track, an edge did not see that its link was full](bug-audio-hides-a-full-link.md)
- [An edge that came back from a cut got its site lowered](bug-backlog-after-a-cut-lowers.md)
- [A dead run's backlog began a new event after the end](bug-backlog-begins-an-event.md)
- [A cache that was behind filled its link with copies of the backlog](bug-backlog-fills-a-narrow-link.md)
- [A backup that cut its audio differently had no audio, or no video](bug-backup-cut-differently.md)
- [A backup that had been cut off never went on air, or got the main's init segment](bug-backup-cut-off.md)
- [A live backup did not take over, or took as long as the main's longest segment](bug-backup-waits.md)
- [One bad EXTINF took the channel off the air](bug-bad-duration.md)
- [A base URL lost renditions, and a remote ad got the programme's bytes](bug-base-url-with-folders.md)
- [Rounds of the benchmark failed on refusals and closed connections](bug-benchmark-meets-refusals.md)
- [A test of admission failed once on a starved machine](bug-bookings-lapse.md)
- [The ceiling of a removed site could not be lifted](bug-ceiling-of-a-removed-site.md)
- [A ceiling stopped Shaka Player](bug-ceiling-stops-shaka.md)
- [A ceiling froze the top playlist while the lowest variant lagged](bug-ceiling-waits-for-a-laggard.md)
- [`rekey` left certificates valid](bug-certificates-not-revoked.md)
- [A rendition that joined, came back or lagged as the source changed lost segments, or its ladder](bug-changes-at-once.md)
- [A channel that had given its place away came back without one](bug-channel-returns-without-a-place.md)
- [Chromium could not play the manual's fMP4 command](bug-chromium-cannot-start.md)
- [Chromium gave up at a repeated segment of MPEG-TS](bug-chromium-dies-at-repeat.md)
- [Chromium's sound was 2 s off for good](bug-chromium-out-of-step.md)
- [After `end`, an unnamed encoder that numbers from the clock stays refused](bug-clock-numbers-stay-ended.md)
- [`restart`, `rekey`, `add` and `up` could stop nodes that the stream needed](bug-commands-stop-nodes.md)
- [Commands stopped a node that the stream needed](bug-commands-stop-what-is-needed.md)
- [Copies from a NAT pool stopped at a new init segment or key](bug-copies-from-a-pool.md)
- [After an origin's outage, entries were dated 1970](bug-copy-dates.md)
- [One file with a corrupt length aborted an origin at every start](bug-corrupt-length-aborts.md)
- [Ten small ClientHellos a second stopped any node with a TLS port](bug-costly-key-exchange.md)
- [Five playlists killed two origins, and again at every start](bug-crash-at-every-start.md)
- [What a crowd still costs](bug-crowds.md)
- [A router that had lost the shields sent newcomers to a dead edge](bug-cut-off-router-guesses.md)
- [A date range in force vanished after 4,096 others](bug-date-range-dropped.md)
- [One date range ID had two start dates](bug-date-range-id.md)
- [One packager behind a balancer got wrong dates](bug-dates-behind-a-balancer.md)
- [A dead process's upload passed for a live one's, if its close came after it](bug-dead-sender-seems-alive.md)
- [A leader that was cut off from the shields lowered no site](bug-deaf-leader-lowers-nobody.md)
- [The demo undid an operator's end](bug-demo-undoes-end.md)
- [The packager's discontinuity was dropped](bug-discontinuity-dropped.md)
- [Numbers that were far apart overflowed a time](bug-distant-numbers-overflow.md)
- [`drain` ended playback on one machine, and did nothing to a router](bug-drain-ends-playback.md)
- [Audio and video drifted apart at each restart or takeover](bug-drift-over-restarts.md)
- [Viewers are sent to an edge that only the nodes can reach](bug-edge-cut-off-from-viewers.md)
- [With default settings an edge outgrew its memory cap](bug-edge-outgrows-memory-cap.md)
- [The checksum of an empty ingest key was accepted](bug-empty-ingest-key.md)
- [An empty origin copied a history that had been given up](bug-empty-origin-takes-a-given-up-history.md)
- [`end` did not hold against a backup that no origin had heard](bug-end-and-an-unheard-backup.md)
- [An operator's end did not hold](bug-end-does-not-hold.md)
- [An end marker, or an init segment that is not MP4, was given up after 30 s of an outage](bug-end-given-up-in-an-outage.md)
- [`end` lapsed against an unnamed encoder that had never restarted](bug-end-lapses.md)
- [The end marker of a backup that had not gone on air was dropped](bug-end-of-a-backup-that-stands-by.md)
- [The end of an event took listed entries back](bug-end-shortens-playlist.md)
- [An entry can exceed the target duration](bug-entry-over-target.md)
- [An expired HTTPS certificate replaced a good one](bug-expired-certificate.md)
- [An origin that returns keeps its expired files for 70 s](bug-expired-files-fill-a-disk.md)
- [Sessions expired while the origins were down, and then worked again](bug-expired-in-an-outage.md)
- [A failed read made an origin delete a good copy](bug-failed-read-deletes.md)
- [Viewers of a silent edge stall in the next edge's handshakes](bug-failover-handshakes.md)
- [A viewer whose edge went silent was held at the next edge](bug-failover-is-held.md)
- [ffmpeg can lose a short last segment and its end marker](bug-ffmpeg-drops-its-last-uploads.md)
- [Five origin fetches for one segment under congestion](bug-fifth-origin-fetch.md)
- [A late segment was replaced by a file of the same name from a subfolder](bug-file-from-a-subfolder.md)
- [When a firewall forgot its connections, each cost a second](bug-firewall-forgets-connections.md)
- [A fleet's first router listened on loopback](bug-first-router-on-loopback.md)
- [A run's first subtitle or audio segment was refused](bug-first-segment-refused.md)
- [Links that came and went were taken for a full link](bug-flapping-links-look-full.md)
- [A stream with two audio languages crashed origins](bug-freed-cell.md)
- [A thawed machine sent playlists backwards](bug-frozen-clock.md)
- [A gap after a discontinuity had the old run's date](bug-gap-date.md)
- [One gap froze a stood-in variant for 30 s](bug-gap-froze-variant.md)
- [Greedy downloads made an edge underrate its link](bug-greedy-downloads-mislead-an-edge.md)
- [CI passed while scenarios missed their guards](bug-guards-not-asserted.md)
- [A backup site cannot lower the viewers that it takes in](bug-guests-not-lowered.md)
- [Viewers stalled when a link above the edges was halved](bug-halved-links-stall.md)
- [A stolen host stayed a parent after `rekey` and a reload](bug-handshake-outlives-rekey.md)
- [A node that hung and was then reset stayed unreachable for 30 s](bug-handshake-with-a-reset-machine.md)
- [A lagging copy's first content was listed after a newer one](bug-held-playlist-hides-a-copy.md)
- [A held round took over 4 s to an edge that lost its cell](bug-held-round-and-lost-cell.md)
- [Uploads that a cut held up begin an event after the end](bug-held-up-past-the-end.md)
- [A relay that had handed over sent newcomers to a dead edge](bug-helped-relay-hears-no-places.md)
- [A hung disk could hold a gigabyte of copies, whatever the memory cap](bug-hung-disk-fills-memory.md)
- [Under `up`, a hung node could be neither replaced nor removed](bug-hung-node-under-up.md)
- [A read that hung stopped the scrub, and the origin stayed ready](bug-hung-read-stops-the-scrub.md)
- [One hung shield stalled rewinding viewers](bug-hung-shield-stalls-rewinds.md)
- [`ingest.token` broke encoders after a rotation, and did not count after an edit](bug-ingest-token-file.md)
- [A file that looked like a huge init segment held up an origin](bug-init-of-many-tracks.md)
- [An unnamed run went back to a dead process's init segment](bug-init-segment-goes-back.md)
- [An edge that was cut off from all nodes kept its port open](bug-isolated-edge-stays-open.md)
- [Renumbering changed the IV of AES-256 segments](bug-iv-of-aes-256.md)
- [Newcomers who joined near a gap gave up or hung](bug-join-at-gap.md)
- [A rendition that joined late damaged the others at every later ad](bug-joiner-doubled-breaks.md)
- [In formats 1 and 2, a joiner took the others' discontinuity away](bug-joiner-took-the-break.md)
- [Renditions that join beside a backup or a restart lost segments, or their ladder](bug-joiners-beside-a-backup.md)
- [A restart whose numbers jumped ahead got no discontinuity](bug-jump-without-a-discontinuity.md)
- [A narrow relay beside a lossy shield could lower a site](bug-lacking-sample-lowers-a-site.md)
- [A rendition that lagged over a jump of the dates got other discontinuity numbers for good](bug-laggard-and-a-date-jump.md)
- [One large entry ended all contact between the origins](bug-large-entry-stops-origins.md)
- [A date range in a dying run's last playlist was lost](bug-last-date-range-lost.md)
- [In a ring of names, a late segment got the last turn's bytes](bug-last-turn-of-a-ring.md)
- [A discontinuity that was 50 ms late broke an unnamed run in two](bug-late-discontinuity.md)
- [An old upload put the end off, and an end cut a run off](bug-late-end.md)
- [An undated variant that was late ended short of the others](bug-late-rendition-ends-short.md)
- [A variant whose first playlist was held up left its ladder for good](bug-late-variant-apart.md)
- [A length that the next playlist corrects was published as 0](bug-length-comes-later.md)
- [Four limits were used up by the past](bug-limits-never-freed.md)
- [A segment that was listed before a ceiling was fetched last](bug-listed-segment-goes-last.md)
- [`check` and `restart` accepted a `listen` at which no node calls](bug-listen-where-no-node-calls.md)
- [An edge that could reach a shield was never served](bug-live-edge-never-served.md)
- [A lone playlist that comes back under another name cannot be watched](bug-lone-playlist-renamed.md)
- [A blocking reload got no answer under a long target duration](bug-long-block-unanswered.md)
- [With a long `delta` every end marker is late](bug-long-delta-delays-the-end.md)
- [An edge with many channels could not get its site lowered](bug-long-ladder-drops-reports.md)
- [The pacer stalled viewers whose paths had only grown longer](bug-longer-paths-stall.md)
- [A lossy relay kept its cell waiting](bug-lossy-relay-keeps-its-cell.md)
- [`status` saw nothing wrong while a listed segment was lost](bug-lost-file-unreported.md)
- [Where requests are the limit, a loss of capacity stalled viewers](bug-lowering-saves-only-bytes.md)
- [A backup listed an ad marker again that the main had listed](bug-marker-twice-at-a-takeover.md)
- [After a change of encoder the master was untrue of what was listed](bug-master-after-change.md)
- [A restart with another codec put its first segment under the old master](bug-master-after-first-playlist.md)
- [A changed master that went to another origin was never used](bug-master-at-another-origin.md)
- [After a take-down, a new run had the old run's master](bug-master-during-a-take-down.md)
- [An edge whose viewers could be moved lowered its site](bug-moves-end-in-lowering.md)
- [A named run that began again with the same bytes was not listed](bug-named-restart-on-the-same-input.md)
- [Each new leader put the raise of a ceiling off](bug-new-leader-puts-a-raise-off.md)
- [A redirected newcomer was held until its player gave up](bug-newcomer-held-twice.md)
- [An event that another container began had the last event's settings](bug-next-event-keeps-old-settings.md)
- [In a ring of names, a lost segment got the next turn's bytes](bug-next-turn-of-a-ring.md)
- [Two short unnamed processes with no rendition in common](bug-no-rendition-in-common.md)
- [Faults of relays and shields lowered a site](bug-node-faults-lower-a-site.md)
- [A named run that began again and changed origin replayed its last life](bug-numbers-begin-again-elsewhere.md)
- [A named run whose numbers or names began again](bug-numbers-begin-again.md)
- [An origin with an old disk voted, and acknowledged segments vanished](bug-old-disk-votes.md)
- [Init segments, keys and slates were forgotten after ten minutes](bug-old-files-forgotten.md)
- [An ended run's master replaced the live one](bug-old-master.md)
- [An old order was obeyed again](bug-old-order-obeyed-again.md)
- [An upgrade left old programs running, without a word](bug-old-programs-unnoticed.md)
- [One channel's playlists stopped every channel](bug-one-channel-stops-all.md)
- [One client made a router refuse newcomers while every edge was empty](bug-one-client-takes-routers-turns.md)
- [In a site of nine edges or more, one overloaded edge was never relieved](bug-one-edge-of-many-never-relieved.md)
- [French viewers were given English](bug-one-language-for-another.md)
- [Uploads of one name took memory by their square](bug-one-name-squared.md)
- [An order for a channel that nobody sends to took a channel's place](bug-order-takes-a-channels-place.md)
- [The token of one order was good for any order, for ever](bug-order-token-lasts.md)
- [Where the bound on origin fetches is still broken](bug-origin-bound-that-is-left.md)
- [One faulty shield made origin fetches grow with the number of sites](bug-origin-fetches-grow-with-sites.md)
- [An origin could not catch up with a large timeline](bug-origin-never-catches-up.md)
- [An origin under a memory cap died where it should have refused](bug-origin-outgrows-memory-cap.md)
- [A restarted origin never caught up while the stream ran](bug-origin-stuck-behind-a-large-entry.md)
- [One folder of another history overwrote two sound origins](bug-other-history-overwrites.md)
- [ffmpeg and GStreamer got segments that they could not decode](bug-other-init.md)
- [A channel with keys for access tokens was open to all](bug-paid-channel-open.md)
- [All three origins missed a copy that nobody needed](bug-phantom-missing-copy.md)
- [A first playlist that came twice began two runs](bug-phantom-run.md)
- [No origin ever knew that it was behind a proxy](bug-proxy-never-noticed.md)
- [Rare untrue replies in rough broadcasts](bug-rare-untrue-replies.md)
- [The README's push ended with its origin](bug-readme-push-dies.md)
- [Viewers on HTTPS were redirected to plain HTTP, or to a name without a certificate](bug-redirect-leaves-https.md)
- [A redirect admitted to a paid channel long after its token had expired](bug-redirect-outlives-token.md)
- [Newcomers were sent to an edge that had died 6 s ago](bug-redirects-to-a-dead-edge.md)
- [An init segment that was replaced during a take-down stayed in force](bug-refused-replacement.md)
- [A segment that only waited for its turn was refused as too late](bug-refused-while-waiting.md)
- [A rehearsal blamed a site for another site's crowd](bug-rehearsal-blames-another-site.md)
- [The rehearsal's report said untrue things](bug-rehearsal-blames-the-cluster.md)
- [A rehearsal passed after a crash, and gave no verdict on a loss](bug-rehearsal-passes-a-crash.md)
- [`rekey` put a running host beyond the reach of any command](bug-rekey-strands-running-host.md)
- [Sound edges waited for relays whose own links were bad](bug-relays-hold-up-their-cell.md)
- [`remove` ended playback on one machine](bug-remove-ends-playback.md)
- [Repair never ended on a slow link](bug-repair-never-ends.md)
- [An origin said that it was repaired while it lacked segments](bug-repaired-too-soon.md)
- [A rendition lists its last segment twice at a restart](bug-repeat-at-a-restart.md)
- [Sixteen HTTP/2 connections stalled every viewer of a loop](bug-repeated-header.md)
- [A restart's subtitles were lost if they all came before its video](bug-repeated-subtitles-lost.md)
- [`replace-origin` dropped `advertise` and a chosen `data_dir` without a word](bug-replace-origin-drops-settings.md)
- [A replaced key or init segment went with the wrong segments](bug-replaced-key.md)
- [A request to a machine that goes silent freezes stock players](bug-request-to-a-silent-machine.md)
- [`restart` after an edit of an origin's port stopped the stream for good](bug-restart-after-a-new-port.md)
- [A restart on the same input was not seen after an upgrade](bug-restart-after-upgrade.md)
- [A named run that began again at its last number lost a segment and its discontinuity](bug-restart-at-the-last-number.md)
- [`restart` cut all three copies of one long segment](bug-restart-cuts-all-copies.md)
- [`restart` gave up on an origin that was still reading its folder](bug-restart-gives-up-on-a-large-folder.md)
- [One client that keeps starting again takes the places of many](bug-restart-loop-takes-places.md)
- [Restart cases that an earlier release got right had been deleted or bent](bug-restart-tests-deleted.md)
- [A restarted main was taken for dead before its first video was due](bug-restarted-main-taken-for-dead.md)
- [An origin that had just restarted let a dead process's files into the next run](bug-restarted-origin-misdates.md)
- [Processes that shared one run number were mixed up](bug-restarts-under-one-run.md)
- [Origins that were restored from a backup rewrote listed entries](bug-restore-rewrites-entries.md)
- [A longer retention was accepted and ignored](bug-retention-ignored.md)
- [A restart lost its first segments when its first playlist had to be sent again](bug-retried-first-playlist.md)
- [A herd of requests for one old segment cost over 100 origin fetches](bug-rewind-herd.md)
- [A ring of names listed old bytes after 16 turns](bug-ring-after-many-turns.md)
- [Identical copies of an unnamed ring were taken for copies that differ](bug-ring-in-copies.md)
- [A ring of names stopped if its files were uploaded ahead](bug-ring-uploaded-ahead.md)
- [A roll-back erased all that was published since the upgrade](bug-roll-back-erases.md)
- [After a command as root no node could start](bug-root-takes-the-files.md)
- [`rotate everything` said "nothing was changed" after it had replaced every secret](bug-rotation-before-the-edit.md)
- [After a restore, a packager that ran on was listed with the backup's init segment or key](bug-run-outlives-a-restore.md)
- [Two silent runs took turns on air for ever](bug-runs-take-turns.md)
- [One label could begin any number of runs](bug-runs-without-limit.md)
- [The scrub never read the disk](bug-scrub-reads-page-cache.md)
- [The scrub was too slow for one real channel](bug-scrub-too-slow.md)
- [Encrypted packed audio was spliced unchecked](bug-sealed-audio-spliced.md)
- [For 20 s after a raise of the ceiling, a new loss was not answered](bug-second-loss-unanswered.md)
- [A second fault held a live segment up for seconds](bug-second-shield-fault-holds-a-segment.md)
- [Traffic secrets of closed TLS connections stayed in memory](bug-secrets-in-freed-memory.md)
- [A reload did not say that a live event keeps its settings](bug-settings-wait-unannounced.md)
- [A short `log_history` paused publishing](bug-short-history-pauses.md)
- [With operator_ends, Chromium looped a short last segment](bug-short-last-loops.md)
- [The right key was refused for segments with an unusual extension](bug-short-padding.md)
- [The short piece before a discontinuity was refused](bug-short-piece-refused.md)
- [An unnamed ring lost a short segment at a late discontinuity](bug-short-segment-at-a-late-discontinuity.md)
- [A reload during a start ended the node](bug-signals-at-start.md)
- [Strangers on `control_port` took the descriptors kept for files](bug-silent-connections-take-descriptors.md)
- [A slate was listed after all three origins had deleted it](bug-slate-deleted.md)
- [A slow provider stalled the viewers of other providers](bug-slow-provider.md)
- [Two dozen slow viewers lowered a site and closed an idle edge](bug-slow-viewers-lower-a-site.md)
- [Three small faults of the commands](bug-small-command-faults.md)
- [A cache that needed a large snapshot never caught up](bug-snapshot-never-finishes.md)
- [A cache took a snapshot of any size](bug-snapshot-without-limit.md)
- [The first viewers get a master with only the sound](bug-sound-before-the-master.md)
- [After a restart with another ladder, a video playlist listed sound](bug-sound-in-a-video-playlist.md)
- [A source whose video had died kept the air with its sound](bug-sound-keeps-the-air.md)
- [Sound or subtitles were offered as the only variant](bug-sound-offered-as-variant.md)
- [A shield's failed requests counted long after its fault](bug-spent-requests-outlast-a-fault.md)
- [A retired key stayed in force on one edge, unnoticed](bug-stale-keys-unnoticed.md)
- [Playing viewers stalled when a link filled or narrowed](bug-stalls-under-overload.md)
- [A variant that was stood in for lost an open date range early](bug-stand-in-loses-a-date-range.md)
- [A stand-in showed the wrong moment of the match](bug-stand-in-wrong-moment.md)
- [Relays that were short of processor time lowered their site](bug-starved-relays-lower-the-site.md)
- [`status` showed the channels of an origin that was kept out](bug-status-of-another-history.md)
- [A stranger could put a terminal control into `tidewave status`](bug-status-prints-controls.md)
- [A channel whose video had stopped was reported as healthy](bug-stopped-video-looks-healthy.md)
- [On a halved link, old transfers starved beside new ones](bug-stuck-transfers-starve.md)
- [An edge that only stuttered lowered its site](bug-stuttering-edge-lowers-its-site.md)
- [`switch` said "done", held the playlists, and was dropped](bug-switch-dropped.md)
- [A take-down held up another channel's segment](bug-take-down-holds-equal-bytes.md)
- [A take-down freed no file that had never been listed](bug-take-down-kept-unlisted-files.md)
- [A takeover made two discontinuities](bug-takeover-two-breaks.md)
- [A test's server ran on while its fixture was destroyed](bug-test-server-outlives-its-fixture.md)
- [ffmpeg lost segments and its end marker over HTTPS](bug-ticket-cuts-uploads.md)
- [Whole tokens reached the access log](bug-tokens-in-access-log.md)
- [A site whose edges have a few viewers each was never lowered](bug-too-few-to-be-lowered.md)
- [A player with too little buffered stalls when an edge goes silent](bug-too-little-buffered.md)
- [A cluster took more channels than it could publish in time](bug-too-many-channels.md)
- [MPEG-TS was listed under an fMP4 init segment](bug-ts-under-map.md)
- [Two commands at once stopped two origins, or lost a key](bug-two-commands-at-once.md)
- [Two processes of one edge sent playlists backwards](bug-two-processes-of-one-edge.md)
- [Unnamed runs got a dead process's init segment, or a row of gaps, after a stall](bug-unnamed-after-a-stall.md)
- [Behind a proxy, an unnamed restart was listed with another process's files](bug-unnamed-behind-proxy.md)
- [Unnamed crash loops](bug-unnamed-crash-loops.md)
- [Unnamed runs were refused, or held up, with no fault of their own](bug-unnamed-refusals.md)
- [An unnamed ring of names listed an upload from the turn before](bug-unnamed-ring.md)
- [One unnamed process was taken for two](bug-unnamed-run-split.md)
- [Unnamed runs were listed on guesses](bug-unnamed-runs-guessed.md)
- [A playlist got 200 though a segment was never published](bug-untrue-200.md)
- ["Came too late" for a segment that had not](bug-untrue-refusal.md)
- [`up` started a node again that `remove` or `replace-origin` had stopped](bug-up-starts-a-removed-node.md)
- [`up` stopped every node when it could not print, or got SIGHUP](bug-up-stops-every-node.md)
- [The upgrade from 919eca0 could ignore a new key, or refuse a packager for good](bug-upgrade-forgets-addresses.md)
- [After an upgrade, a late variant gave its ladder a discontinuity too many](bug-upgrade-inherits-a-wrong-place.md)
- [Variants that were cut alike were separated for the rest of the event](bug-variants-apart.md)
- [Viewers who could not be moved waited 3 s for a ceiling](bug-viewers-who-cannot-be-moved.md)
- [After a retry, playlists heard that a listed segment was awaited](bug-waiting-after-a-retry.md)
- [An edit that waited for a restart made commands stop the stream](bug-waiting-edit-breaks-commands.md)
- [One origin's wrong wall clock made a restart out of nothing](bug-wall-clock-makes-restart.md)
- [The watch page understated the delay after a reload](bug-watch-page-delay.md)
- [The watch page kept its figures through an outage](bug-watch-page-figures.md)
- [The watch page played on after an outage, though it was paused](bug-watch-page-unpauses.md)
- [What a stolen edge can do, and keeps](bug-what-a-stolen-edge-keeps.md)
- [One edge's wrong clock made sound edges refuse its viewers](bug-wrong-clock-expires-sessions.md)

## Since 0.3.0

- [Alerts missed routers' refusals, and a stall beside a cut-off origin](bug-alerts-that-stayed-silent.md)
- [Under HS256, a new `entry_audience` ended no session](bug-audience-ends-no-session.md)
- [Clips lack sound after a discontinuity that the audio has first](bug-audio-discontinuity-first.md)
- [Audio that returned in an ad was listed in the ad before](bug-audio-returns-in-an-earlier-ad.md)
- [Repair and rewinds filled the origins' links, and live viewers stalled](bug-background-fills-origins-links.md)
- [A backlog that began before an end was lost whole](bug-backlog-across-an-end.md)
- [A source went on air with its backlog](bug-backlog-goes-on-air.md)
- [Backlog has one time (open)](bug-backlog-has-one-time.md)
- [A backlog put audio a segment off its video](bug-backlog-shifts-a-copys-dates.md)
- [`bind_session` left running sessions unbound](bug-binding-misses-running-sessions.md)
- [An edge with no country database ignored a blackout](bug-blackout-fails-open.md)
- [A change was decided twice after a snapshot](bug-change-made-twice.md)
- [One channel's changing settings held up every channel's revocations](bug-changes-hold-up-revocations.md)
- [A clip that began at a segment's date froze hls.js](bug-clip-on-a-cut.md)
- [A small step of an edge's clock stopped its replays](bug-clock-step-ends-the-lease.md)
- [A pause cut a body after `Connection: close`](bug-close-cuts-a-body.md)
- [An edge that closed its port cut HTTP/2 bodies](bug-closing-port-cuts-http2-bodies.md)
- [Commands forgot joined edges](bug-commands-forget-joined-edges.md)
- [A flood can close the operator's handshake](bug-control-port-flood.md)
- [A journal that 0.3.0 had converted did not open](bug-converted-journal-does-not-open.md)
- [A session was not limited by what its requests cost](bug-costly-requests-with-a-session.md)
- [In the first second of a cut, an edge refused a crowd by an old rule](bug-crowd-refused-by-an-old-rule.md)
- [dash.js waited 28 s if it joined as an event began](bug-dash-at-kick-off.md)
- [DASH dropped a segment at the end of a clear lead](bug-dash-clear-lead.md)
- [One request for a DASH clip killed an edge](bug-dash-clip-kills-edge.md)
- [DASH clips lacked audio, were short, or got 404](bug-dash-clip-lacks-audio.md)
- [A DASH clip lacked a last segment of a few frames, and its ad cue](bug-dash-clip-lacks-short-end.md)
- [A DASH clip lost its video where the sound had dropped out](bug-dash-clip-of-a-dropout.md)
- [DASH players froze after an outage](bug-dash-clock-after-an-outage.md)
- [A break that was announced ahead stood in the wrong period](bug-dash-cue-in-the-wrong-period.md)
- [DASH lost an ad cue that stood on a short segment](bug-dash-cue-on-a-short-segment.md)
- [One ad break became an event for each of its segments](bug-dash-cue-repeated.md)
- [No player could play an MPD whose timestamps began late](bug-dash-empty-edit.md)
- [DASH frozen after an outage (open)](bug-dash-frozen-after-an-outage.md)
- [A test sought where dash.js can hang](bug-dash-js-hangs-at-a-seek.md)
- [dash.js went back and paused, where it should have ended](bug-dash-js-pauses-at-the-end.md)
- [A period names the wrong key for its first audio segment](bug-dash-key-of-the-period.md)
- [DASH left out seconds between the video's discontinuity and the audio's](bug-dash-long-audio-at-a-discontinuity.md)
- [DASH players did not report an event's end](bug-dash-never-ends.md)
- [After lost audio, DASH leaves out a segment that has most of its sound](bug-dash-resumes-late.md)
- [Stereo and 5.1 shared an adaptation set](bug-dash-surround-with-stereo.md)
- [A segment timeline had overlaps and gaps of 1 ms](bug-dash-timeline-overlaps.md)
- [DASH left out time where variants were cut unequally](bug-dash-unequal-cuts.md)
- [One demanding connection took half of a busy loop](bug-demanding-was-a-promotion.md)
- [A replay from disk doubled a cache's memory](bug-disk-reads-double-memory.md)
- [A copy that had diverged was listed if it came first](bug-diverged-copy-listed-first.md)
- [One downloader stalled start-over viewers and the watch page](bug-downloader-stalls-start-over.md)
- [`drain` took the edges' only shield if the operator could not reach it](bug-drain-of-an-unheard-shield.md)
- [A dropped language left its listeners only gaps](bug-dropped-language.md)
- [After a restart with another ladder, viewers got gaps for ever](bug-dropped-variant-gets-gaps.md)
- [Two encoders at one URL were mixed](bug-encoders-mixed-at-one-url.md)
- [`tidewave end` did not hold against an encoder that had just started](bug-end-before-a-first-playlist.md)
- [An ended event's last segments were never read from disk](bug-ended-tail-not-read-from-disk.md)
- [A listed entry changed when a page expired](bug-entry-changes-at-expiry.md)
- [A packager took up to 5 s to move between distant origins](bug-equal-masters-queue.md)
- [An escaped time got 400](bug-escaped-time.md)
- [An ETag came back after a restore](bug-etag-recurs-after-a-restore.md)
- [A file that could not be deleted was forgotten](bug-failed-deletions-forgotten.md)
- [Failed fetches counted as proof that a page was lost](bug-failed-fetch-loses-a-page.md)
- [After a hole in the feed, the audio was gaps for good](bug-feed-hole-leaves-audio-behind.md)
- [ffmpeg could not play DASH](bug-ffmpeg-cannot-play-dash.md)
- [What fresh seeds of the generator found](bug-finds-of-fresh-seeds.md)
- [What the long sweep found with 2,000 seeds again](bug-finds-of-the-long-sweep.md)
- [The first viewers got a master with no video, or with one variant](bug-first-master-lacks-video.md)
- [A new channel's revocations lasted a day (partly open)](bug-first-revocations-last-long.md)
- [A site whose edges were all stale or draining held no floating address](bug-floating-addresses-vanish.md)
- [An edge of a history that was given up counted as having confirmed an order](bug-forked-edge-confirms.md)
- [A fresh clip's playlist got 404](bug-fresh-clip-gets-404.md)
- [A fresh DASH clip lacked its last segment](bug-fresh-dash-clip-is-short.md)
- [A fresh range had no audio if that lagged](bug-fresh-range-lacks-audio.md)
- [A thawed edge answered blocking reloads from its old timeline (partly open)](bug-frozen-blocking-reload.md)
- [A restart at a fixed URL went unseen if its dates went on](bug-gapless-restart.md)
- [A given-up folder and an old backup outvoted the kept history](bug-given-up-history-wins.md)
- [One greedy session stalled everybody on a narrow link](bug-greedy-on-a-narrow-link.md)
- [`reload` applied a bad file on the nodes that accepted it](bug-half-a-reload.md)
- [Half a segment of fMP4 stops ffmpeg and playbin3](bug-half-a-segment.md)
- [One client's HEADs fill the uplink, and stall start-over viewers](bug-heads-fill-the-uplink.md)
- [Edges took healthy sites for dead](bug-healthy-sites-taken-for-dead.md)
- [Strangers' held requests took all of a stale edge's connections](bug-held-refusals-take-connections.md)
- [A hinted part gets 404 when the encoder restarts](bug-hint-at-a-restart.md)
- [Hole within a period (open)](bug-hole-within-a-period.md)
- [A hung cache disk stalled viewers of the past](bug-hung-cache-disk-stalls.md)
- [With a hung cache disk, a node neither started nor restarted](bug-hung-cache-disk-stops-a-start.md)
- [One hung shield made joined edges miss a reload for a minute](bug-hung-shield-stops-joined-reloads.md)
- [I-frame ranges held only sound while the picture was black](bug-i-frame-holds-sound.md)
- [P frames were listed as key frames](bug-i-frame-is-predicted.md)
- [An interrupted `restart` undrained an edge](bug-interrupted-restart-undrains.md)
- [An expired join token could still read control ports](bug-invitation-reads-control-ports.md)
- [A joined edge got retired keys](bug-joined-edge-gets-retired-keys.md)
- [A joined edge went back to an older cluster.toml](bug-joined-edge-goes-back.md)
- [Joined edges kept an old file when a change came by restarts (partly open)](bug-joined-edge-keeps-old-file.md)
- [A joined edge went on asking a shield that had been revoked](bug-joined-edge-misses-a-rekey.md)
- [A variant that joined at a restart stayed out of step with its ladder](bug-joiner-out-of-step.md)
- [A key in a `data:` URI reached the cache disks](bug-keys-on-cache-disks.md)
- [A restore that was killed and run again forgot later rules](bug-killed-restore-forgets-rules.md)
- [A rendition that lagged lost its first segments at each restart](bug-lag-at-a-restart.md)
- [A lagging variant shifted clips after a takeover with a wrong clock](bug-lag-shifts-a-wrong-clock.md)
- [A lagging copy that went back got 200 ahead of its file](bug-lagging-copy-goes-back.md)
- [A variant that lags stays out of the MPD](bug-lagging-variant-leaves-mpd.md)
- [One start-over through large pages killed an edge](bug-large-pages-kill-an-edge.md)
- [A low-latency event's end gave Shaka Player a fatal error](bug-last-hint-fails-shaka.md)
- [hls.js never ended a stream whose last segment had a frame or two](bug-last-segment-taken-for-a-gap.md)
- [`SourceDied` never fired for a channel's last source](bug-last-source-dies-unseen.md)
- [The last stand-in of a run that has stopped is late](bug-last-stand-in-late.md)
- [A late language was replaced by another](bug-late-language-replaced.md)
- [An interrupted `revoke --lift` undid a later revocation](bug-late-lift-undoes-a-revocation.md)
- [A retention that was raised after the last upload was ignored](bug-late-retention-ignored.md)
- [Sessions ended when the origins restarted and their link to the shields was late](bug-late-shields-end-sessions.md)
- [Sound that began late left the first viewers silent](bug-late-sound.md)
- [Leap empties the MPD (open)](bug-leap-empties-the-mpd.md)
- [Leap hides an event (open)](bug-leap-hides-an-event.md)
- [A leap in the timestamps is listed as one long segment (open)](bug-leap-in-one-segment.md)
- [`take-down` names too early a time if `lease` was just lowered (open)](bug-lease-lowered-in-a-cut.md)
- [`revoke --lift` missed a revocation by id that 0.3.0 had stored](bug-lift-misses-old-revocation.md)
- [A switch between locked encoders tore a segment and repeated it](bug-locked-switch-tears.md)
- [A step of an edge's clock that was longer than the lease stopped its replays](bug-long-clock-step-ends-the-lease.md)
- [A long segment was taken for a jump of the clock](bug-long-segment-shifts-clips.md)
- [A variant's long segment repeated its stand-ins](bug-long-variant-repeats.md)
- [An edge's loops closed their ports apart](bug-loops-close-apart.md)
- [An origin takes a lossy link for a full one](bug-lossy-link-looks-full.md)
- [A file that no origin had blocked every restart of an origin](bug-lost-file-blocks-restart.md)
- [Low-latency viewers stall at three faults](bug-low-latency-stalls.md)
- [A site was lowered when a cut healed](bug-lowered-after-a-cut.md)
- [One session's made-up ranges got others' clips refused](bug-made-up-ranges-refuse-others.md)
- [One client's many sessions fill the uplink, and stall start-over viewers](bug-many-sessions-fill-the-uplink.md)
- [One client's many sessions took all places for ranges](bug-many-sessions-take-the-ranges.md)
- [A new master rewrote listed periods](bug-master-rewrites-periods.md)
- [A converted journal was checked only by numbers and checksums](bug-migration-verifies-little.md)
- [The MPD lists a gap (open)](bug-mpd-lists-a-gap.md)
- [The MPD's property test failed by chance](bug-mpd-property-fails-by-chance.md)
- [A request for an MPD crashed edges](bug-mpd-reads-past-a-track.md)
- [The MPD stopped for good once audio had been 6 s late](bug-mpd-stops-when-audio-lags.md)
- [The watch page's native player failed at an event's start](bug-native-player-at-kick-off.md)
- [A restart under one number was listed with the old init segment](bug-new-list-keeps-the-old-init.md)
- [Edges refused new sessions after a cold start](bug-new-session-refused.md)
- [Behind the manual's nginx, a crowd waited 5 s for a key](bug-nginx-key-queue.md)
- [The manual's nginx served old playlists](bug-nginx-old-playlists.md)
- [A stream that ran through the upgrade from 0.2.0 got no DASH](bug-no-dash-after-upgrade.md)
- [Fresh sweeps listed five numbered broadcasts wrongly](bug-numbered-runs-in-fresh-sweeps.md)
- [A packager that numbered anew was told that it was too late](bug-numbers-that-begin-again.md)
- [A shield's old disk made its file the newest](bug-old-disk-becomes-newest.md)
- [`status` missed a node with an old `session_lifetime`](bug-old-lifetime-unnoticed.md)
- [Bug: the command for one file puts the sound late](bug-one-file-out-of-step.md)
- [One faulty origin evicted live edges](bug-one-origin-evicts-edges.md)
- [One session took all of an edge's connections](bug-one-session-takes-all-connections.md)
- [One machine's slow link lowered everybody else](bug-one-slow-address.md)
- [`drain` took the only shield that the edges reached](bug-only-reachable-shield.md)
- [Origins that caught up delayed the channel with priority again](bug-origins-take-queueing-for-usual.md)
- [After a restore, origins waited for a shield that had stopped](bug-origins-wait-for-a-dead-shield.md)
- [An outage that began between two renditions lost a segment](bug-outage-between-renditions.md)
- [An overflow CDN's key opened paid channels](bug-overflow-key-opens-paid-channels.md)
- [Pages that send credentials could not play from a CDN](bug-overflow-with-credentials.md)
- [A start-over playlist got 503 as its oldest page expired](bug-page-expires-under-a-request.md)
- [Eight things that the pages said or did wrongly](bug-pages-mislead.md)
- [Shared caches could keep a paid channel's segments](bug-paid-segments-not-private.md)
- [Parts were listed that are longer than PART-TARGET](bug-part-over-target.md)
- [Viewers could fetch the past of a channel with no rewind](bug-past-by-guessed-numbers.md)
- [The past was offered with the newest master](bug-past-has-the-newest-master.md)
- [Strangers at many addresses can hold newcomers' places (open)](bug-places-held-by-strangers.md)
- [A player was left at an edge's own address](bug-player-left-at-a-loopback-address.md)
- [Some players stop when their site dies](bug-players-with-no-way-out.md)
- [An admitted viewer's playlist can get 503](bug-playlist-refused.md)
- [A killed edge's port outlived its connections](bug-port-outlives-its-connections.md)
- [`priority` did not help when the disks were short](bug-priority-at-the-disk.md)
- [Probes of a nearly full link lowered its site](bug-probes-of-a-full-link.md)
- [A cache that obeys RFC 9111 could reuse no pull](bug-pulls-not-storable.md)
- [A running push kept calling a replaced origin's old address](bug-push-calls-a-replaced-origin.md)
- [A clock that was set back kept push off the air](bug-push-clock-set-back.md)
- [Push dropped uploads that were named in the query](bug-push-dropped-file-queries.md)
- [Push forgot init segments during an ad break](bug-push-forgot-init-segments.md)
- [Push exited with 0 after a loss](bug-push-hid-losses.md)
- [A hung disk under push's spool stopped the stream](bug-push-hung-disk.md)
- [Push went on with a retired token](bug-push-kept-retired-token.md)
- [Push lost the last segment of GStreamer's hlssink](bug-push-lost-hlssinks-last-segment.md)
- [Push hid one loss behind another, and reported one that was none](bug-push-misreports-losses.md)
- [Push misses a restart with numbers from the clock](bug-push-missed-a-restart.md)
- [Push repeated one encoder's video when another restarted](bug-push-repeated-a-living-rendition.md)
- [Another local user can upload through a bare {url} (open)](bug-push-secret-in-process-list.md)
- [A script that was slow to fail ended the event](bug-push-slow-failure-ended-event.md)
- [What push held died with it](bug-push-spool-died-with-it.md)
- [Push did not stop while its feed was silent](bug-push-stop-hung.md)
- [Stopping push's service lost the last segment](bug-push-stop-signalled-twice.md)
- [Push gave a segment the wrong key](bug-push-wrong-key.md)
- [After `retention` was raised, older replays stopped when the origins did](bug-raised-retention-needs-origins.md)
- [Playing by time listed what was about to expire](bug-range-about-to-expire.md)
- [A range that was still to come began too early](bug-range-begins-early.md)
- [A range lost a segment](bug-range-lacks-a-segment.md)
- [A range can list segments outside it](bug-range-runs-over.md)
- [Full edges that knew their links stalled with no fault](bug-rated-full-edges-stall.md)
- [The manual's SRT and RTMP recipes put any stranger on air](bug-recipes-admit-strangers.md)
- [Routers sent newcomers to a drained edge's closed port](bug-redirect-to-a-drained-edge.md)
- [A router or edge that was cut off refused viewers by an old rule](bug-refused-by-an-old-rule.md)
- [Segments that a take-down had refused went on air after `allow`](bug-refused-segments-after-allow.md)
- [A playlist was refused, and then published](bug-refused-yet-published.md)
- [`take-down` counted an edge behind a rejecting firewall as confirmed](bug-rejecting-edge-counts-as-confirmed.md)
- [`remove` took an edge from a player that had just joined](bug-remove-misses-a-new-player.md)
- [A replay began where a variant had joined](bug-replay-begins-where-a-variant-joined.md)
- [A slate took the sound from a whole replay](bug-replay-without-sound.md)
- [Without origins, uncached segments got all new replays refused](bug-replays-refused-without-origins.md)
- [`restart` mixed versions that refuse each other](bug-restart-across-versions.md)
- [An origin restarted into a `data_dir` that it could not use](bug-restart-into-a-bad-folder.md)
- [`restart` went into a version that only the hosts had](bug-restart-into-another-version.md)
- [`restart` stopped a joined edge that could not start again](bug-restart-strands-joined-edge.md)
- [`restore` overlooked a paused joined edge](bug-restore-beside-a-paused-edge.md)
- [A restore dropped the backup's stored settings](bug-restore-drops-the-backups-settings.md)
- [Two more ways for a restore to undo a setting](bug-restore-forgets-a-repeat.md)
- [A restore could not tell when a rule was given](bug-restore-has-no-dates-for-rules.md)
- [`restore` left a disk full](bug-restore-leaves-a-full-disk.md)
- [`restore` overlooked joined edges that still ran](bug-restore-misses-joined-edges.md)
- [`restore` overlooked the edge that had joined last](bug-restore-misses-the-last-join.md)
- [`restore` took a backup whose journal was cut short](bug-restore-takes-a-cut-journal.md)
- [`restore` took a backup with damaged segments](bug-restore-takes-damaged-files.md)
- [`restore` kept older rules, and claimed to keep some that it had not seen](bug-restore-takes-the-wrong-rules.md)
- [A restore undid revocations, take-downs and paid settings](bug-restore-undoes-denials.md)
- [`restore` refused a backup with 2,000 stored channels](bug-restore-with-full-tables.md)
- [A retired ingest token still published what was waiting](bug-retired-token-publishes.md)
- [The runbook's rotation of `entry` threw out every paying viewer](bug-retirement-ends-sessions.md)
- [Overflow URLs and cut-off edges outlive a revocation (open)](bug-revocation-is-outlived.md)
- [One channel's key revoked another's viewers](bug-revocation-reaches-other-channels.md)
- [Revocations took 32 times their stated memory](bug-revocations-fill-caches.md)
- [A revoked session came back when `session_lifetime` was raised again](bug-revoked-sessions-revive.md)
- [Viewers who rewound killed an edge](bug-rewinders-abort-an-edge.md)
- [Viewers who sought back outranked all live viewers](bug-rewinders-outrank-live.md)
- [One origin's hung disk stalled all who played the past](bug-rewinds-wait-for-a-hung-origin.md)
- [On one machine, `rotate` often failed beside joined edges](bug-rotation-outruns-a-shield.md)
- [Routers closed idle connections after 3 s](bug-routers-close-early.md)
- [Bug: the RTMP recipe gave up after 10 s, not 5](bug-rtmp-gives-up-late.md)
- [The RTMP recipe stayed off the air after a sender went silent](bug-rtmp-sender-goes-silent.md)
- [Bug: `save` never got past a silent site](bug-save-beside-a-silent-site.md)
- [Bug: `save` exited with 0 and half the match](bug-save-from-a-stale-edge.md)
- [`save` exited with 0 though an event of its range had expired](bug-save-misses-an-expired-event.md)
- [A name's second address was never tried](bug-second-address-never-tried.md)
- [A second restore undid a take-down from before an upgrade](bug-second-restore-after-an-upgrade.md)
- [A second restore made a paid channel free](bug-second-restore-frees-a-channel.md)
- [An upload that the network held up went on air after `allow` (partly open)](bug-sent-before-allow.md)
- [A session that began at a cut-off edge lost the length of the cut](bug-session-begun-in-a-cut.md)
- [On an upgraded cluster, `restore` did not end sessions](bug-sessions-of-an-unnamed-history.md)
- [Sessions do not age while the origins are down (open)](bug-sessions-outlast-their-end.md)
- [Sessions outlived folders that were put back by hand](bug-sessions-outlive-a-restore.md)
- [Shaka Player keeps asking a dead CDN for one segment](bug-shaka-clings-to-a-dead-cdn.md)
- [Shaka Player can miss the end of an event](bug-shaka-misses-the-end.md)
- [Shaka Player shuns its backup for a minute](bug-shaka-shuns-its-backup.md)
- [`status` missed sharers on an overflow CDN, and listed honest viewers](bug-sharers-miscounted.md)
- [A shield exited if its file was replaced while it started](bug-shield-reads-its-file-twice.md)
- [Shields reported their file for ever, and a dead one held the new file back](bug-shields-report-for-ever.md)
- [Shields filled their places for rewinds waiting for each other](bug-shields-wait-for-each-other.md)
- [Over HTTP/2 an edge noticed a narrowed link seconds late](bug-slices-hide-a-backlog.md)
- [A router with a slow clock locked out Bearer tokens](bug-slow-clock-locks-out-tokens.md)
- [A slow uplink was taken for a backlog](bug-slow-uplink-taken-for-a-backlog.md)
- [Ranges of under half a segment passed the pacer](bug-small-ranges-pass-the-pacer.md)
- [An idle edge rationed small replies](bug-small-replies-rationed.md)
- [Restarted edges each pulled their own snapshots over the uplink](bug-snapshot-herd.md)
- [A snapshot of another history could leave old settings in force](bug-snapshot-with-other-settings.md)
- [A splice just after a cut got two discontinuities](bug-splice-after-a-cut.md)
- [Uploads that push had spooled passed for new ones](bug-spooled-uploads-pass-for-new.md)
- [A shared session with one address at each edge is not reported (open)](bug-spread-sharing-unseen.md)
- [A file that was copied out early stopped joins (partly open)](bug-staged-file-stops-joins.md)
- [Sessions ended when one origin joined after the others had renamed the history](bug-staggered-origins-end-sessions.md)
- [A starting or cut-off node judged viewers by rules that it did not have](bug-stale-node-refuses-viewers.md)
- [A rehearsal passed though its viewers stalled](bug-stalls-not-counted.md)
- [Shaka Player skipped 5 s of a start-over](bug-start-over-skips.md)
- [Shaka Player skipped 5 s of a start-over through another CDN](bug-start-over-through-a-cdn.md)
- [A stolen edge could block the rotation of the keys that it held](bug-stolen-edge-blocks-rotation.md)
- [A stolen edge can copy sessions, and under HS256 make them (open)](bug-stolen-edge-makes-sessions.md)
- [A stolen relay could give its cell a false timeline](bug-stolen-relay.md)
- [A stolen shield can mislead every edge (open)](bug-stolen-shield-misleads-all.md)
- [A backup that was taken by the runbook could be refused](bug-stopped-origin-lacks-copies.md)
- [Stored settings failed open](bug-stored-settings-fail-open.md)
- [Another server at a former edge's address blocked `rotate everything`](bug-stranger-blocks-rotation.md)
- [Long subtitles hid a short outage](bug-subtitles-hide-an-outage.md)
- [Late subtitles overlapped their gaps by more than is allowed](bug-subtitles-slip.md)
- [Subtitles that were ahead turned the video into gaps](bug-subtitles-turn-video-into-gaps.md)
- [Low-latency switches repeat what parts have shown (open)](bug-switches-repeat-parts.md)
- [A takeover after an outage of all origins skips the backup's backlog](bug-takeover-after-an-outage.md)
- [A takeover after a long outage outruns the live window (open)](bug-takeover-outruns-the-window.md)
- [A takeover opened an ad break again](bug-takeover-repeats-ad-break.md)
- [Some tests guessed their ports](bug-tests-guess-their-ports.md)
- [A thawed edge that was cut off served replays beyond its lease](bug-thawed-edge-outlives-its-lease.md)
- [Timestamps that went back at midnight got no discontinuity](bug-timestamps-at-midnight.md)
- [A torn segment is listed longer than it is](bug-torn-segment-overstated.md)
- [Bug: nginx gave gzip to clients that had not asked for it](bug-two-vary-lines.md)
- [Two queues of a cache had no bound](bug-unbounded-queues.md)
- [A vote that was never chosen made a restore undo lifts (partly open)](bug-unchosen-vote-undoes-lifts.md)
- [A stopped rendition kept undated ranges from ending](bug-undated-gaps-never-end.md)
- [Uneven syncs, or a slow leader, put every channel ever further behind](bug-uneven-syncs.md)
- [A ladder that could not be read, and had no master, was never offered](bug-unreadable-ladder-never-offered.md)
- [After an upgrade from 0.3.0, origins can differ about an older event (open)](bug-upgrade-parts-the-origins.md)
- [After a low-latency event, origins missed parts that 0.3.0 had deleted](bug-upgrade-wants-deleted-parts.md)
- [Chromium could not play through the manual's Varnish](bug-varnish-answers-playlists-with-206.md)
- [The manual's Varnish cached nothing for viewers with cookies](bug-varnish-cookies.md)
- [hls.js died on a master that named only its audio's codec](bug-video-without-codecs.md)
- [Loss on viewers' own links closed an idle edge](bug-viewers-own-loss.md)
- [Viewers waited for seconds beside greedy downloads](bug-waits-beside-downloads.md)
- [Waits that held up no encoder put off takeovers by 30 s](bug-waits-that-put-off-takeovers.md)
- [The watch page lost a viewer's place when its edge restarted](bug-watch-page-loses-its-place.md)
- [After a start-over, the watch page promised the next event and did not play it](bug-watch-page-never-plays-the-next.md)
- [An origin that lagged obeyed withdrawn keys](bug-withdrawn-key-at-a-lagging-origin.md)
- [A withdrawn ingest key read a playlist back from an origin that lagged](bug-withdrawn-key-reads-back.md)
- [A wrong clock cut ranges short](bug-wrong-clock-cuts-ranges.md)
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
