# Bugs

Each entry has how a bug showed, its cause, and what was tried. [The journal's index](../README.md) has the decisions.
Every developer, tester and reviewer that an entry names is a model.

- [An ad marker was listed twice](ad-marker-twice.md)
- [An ad that was played again was cut off](ad-played-again.md)
- [The loopback admin port answered any `Host`](admin-port-answers-any-host.md)
- [Alerts missed routers' refusals, and a stall beside a cut-off origin](alerts-that-stayed-silent.md)
- [A shield crashed when bytes that it had evicted were announced again](announced-fetch-without-a-source.md)
- [`apply` could cut the fleet off, bring retired keys back, or leave a folder half written](applying-under-faults.md)
- [Under HS256, a new `entry_audience` ended no session](audience-ends-no-session.md)
- [Clips lack sound after a discontinuity that the audio has first](audio-discontinuity-first.md)
- [With a separate audio track, an edge did not see that its link was full](audio-hides-a-full-link.md)
- [Audio that returned in an ad was listed in the ad before](audio-returns-in-an-earlier-ad.md)
- [An edge that was away while all its shields were rekeyed never caught up](away-while-shields-were-rekeyed.md)
- [Repair and rewinds filled the origins' links, and live viewers stalled](background-fills-origins-links.md)
- [A backlog that began before an end was lost whole](backlog-across-an-end.md)
- [An edge that came back from a cut got its site lowered](backlog-after-a-cut-lowers.md)
- [A dead run's backlog began a new event after the end](backlog-begins-an-event.md)
- [A cache that was behind filled its link with copies of the backlog](backlog-fills-a-narrow-link.md)
- [A source went on air with its backlog](backlog-goes-on-air.md)
- [Backlog has one time](backlog-has-one-time.md)
- [A backlog put audio a segment off its video](backlog-shifts-a-copys-dates.md)
- [A backup that cut its audio differently had no audio, or no video](backup-cut-differently.md)
- [A backup that had been cut off never went on air, or got the main's init segment](backup-cut-off.md)
- [A live backup did not take over, or took as long as the main's longest segment](backup-waits.md)
- [A backup's ad markers were repeated](backups-cues-repeated.md)
- [One bad EXTINF took the channel off the air](bad-duration.md)
- [A folder that failed, hung or was full ended or froze its node](bad-folder-stops-a-node.md)
- [A base URL lost renditions, and a remote ad got the programme's bytes](base-url-with-folders.md)
- [Rounds of the benchmark failed on refusals and closed connections](benchmark-meets-refusals.md)
- [`bind_session` left running sessions unbound](binding-misses-running-sessions.md)
- [An edge with no country database ignored a blackout](blackout-fails-open.md)
- [A test of admission failed once on a starved machine](bookings-lapse.md)
- [A large cache ran out of mappings, or outgrew its limit](cache-runs-out-of-mappings.md)
- [The ceiling of a removed site could not be lifted](ceiling-of-a-removed-site.md)
- [A ceiling stopped Shaka Player](ceiling-stops-shaka.md)
- [A ceiling froze the top playlist while the lowest variant lagged](ceiling-waits-for-a-laggard.md)
- [`rekey` left certificates valid](certificates-not-revoked.md)
- [A change was decided twice after a snapshot](change-made-twice.md)
- [A rendition that joined, came back or lagged as the source changed lost segments, or its ladder](changes-at-once.md)
- [A crowd of cold rewinds collapsed, and never drained](cold-rewinds-collapse.md)
- [DASH ends a break too early after a jump of dates](cue-before-a-jump-of-dates.md)
- [One HTTP/2 client could corrupt the heap of an edge or a router](early-priority-corrupts-the-heap.md)
- [`apply` took files that stopped viewers, and refused some that were needed](files-that-stop-viewers.md)
- [A lost region's viewers stalled in their handshakes](guests-wait-for-handshakes.md)
- [An overloaded router stopped answering, and did not recover](handshake-queue-collapses.md)
- [An idle edge became nearly everybody's backup, and was overrun](idle-edge-draws-all.md)
- [An origin whose folder was emptied under it never started again](journal-emptied-under-its-origin.md)
- [A takeover did not wait for pictures that push still held](late-pictures-at-a-takeover.md)
- [A limit on a file's size, or on tasks, ended an edge](limits-that-ended-an-edge.md)
- [Takeovers between locked encoders lost up to 10 s](locked-takeovers-lose-media.md)
- [The logs of `tidewave up` could not be rotated by renaming](logs-cannot-be-rotated.md)
- [Pictures that paused for over 30 s were listed twice over](long-still-listed-twice.md)
- [One lost key frame ended lowering for the rest of the event](lost-key-frame-ends-lowering.md)
- [A lost region asked its own origin again and again](lost-region-asks-its-origin-again.md)
- [Push's mending made faults of its own, and missed holes](mending-made-faults.md)
- [A joined edge with a new address could not restart after its token had expired](moved-edge-is-refused.md)
- [Host names that the system's resolver found were not found](names-that-c-ares-missed.md)
- [New rules were taken while the cluster was at the old level](new-rules-at-the-old-level.md)
- [`add edge` could not make a site with a `url`](new-site-cannot-have-a-url.md)
- [Keepers dropped a segment of one part after 20 s](one-part-segment-is-not-kept.md)
- [A start ahead of live, with no end, overflowed a sum](open-ended-clip-overflows.md)
- [Commands brought old keys, certificates and files back](old-keys-came-back.md)
- [An upgrade tore the open segment of a low-latency event's sound](open-segment-torn-by-an-upgrade.md)
- [A misspelt table left a paid channel free, and tokens travelled in the clear](paid-channels-were-open.md)
- [One joined edge without HTTPS blocked every change of a paid channel](joined-edge-blocked-the-api.md)
- [A slow machine shed no viewers](slow-machine-sheds-nobody.md)
- [Playing viewers were moved to a dead name, and other faults of moves between sites (partly open)](moved-to-a-dead-name.md)
- [A stale folder has two ways past the origins' memory of withdrawn keys](two-ways-past-the-origins.md)
- [Parts were not counted towards `max_buffered`](parts-outgrow-the-buffer.md)
- [Counted parts kept out the segments that they waited for](parts-keep-segments-out.md)
- [An origin whose data folder hangs does not exit](hung-origin-does-not-exit.md)
- [The password of an RTMP URL reached push's log](password-beside-a-stream-key.md)
- [Short pauses of several shields pass for full links](pauses-pass-for-full-links.md)
- [A test let GStreamer's old `playbin` hang, in about one run of 80](playbin-hangs-in-a-test.md)
- [No origin opened a journal of 0.3.0 in which an encoder had restarted](retired-tag-used-again.md)
- [Locked encoders were joined by dates that only happened to fit their cuts](locked-by-the-wrong-clock.md)
- [Push takes a still picture for a hole if the sound is packed audio](still-beside-packed-audio.md)
- [`save` sent its access token in the clear](save-in-the-clear.md)
- [A power cut before the restart that a new `data_dir` waited for started all origins empty](power-cut-before-a-move.md)
- [`save` exited with 0 before its segments were on the disk](save-was-not-synced.md)
- [Seeds that were filed under a proof which was not about them](seeds-without-a-twin.md)
- [Restarts and takeovers decided before the evidence had come](changes-of-source.md)
- [One channel's changing settings held up every channel's revocations](changes-hold-up-revocations.md)
- [An edge with a full disk kept its old rules, and restarts held viewers up](changes-in-any-order.md)
- [A channel that had given its place away came back without one](channel-returns-without-a-place.md)
- [Chromium could not play the manual's fMP4 command](chromium-cannot-start.md)
- [Chromium gave up at a repeated segment of MPEG-TS](chromium-dies-at-repeat.md)
- [Chromium's sound was 2 s off for good](chromium-out-of-step.md)
- [dash.js could not play ClearKey with a licence server](clearkey-without-a-key-id.md)
- [A clip between two renditions' discontinuities can lack one of them](clip-between-discontinuities.md)
- [A clip that began at a segment's date froze hls.js](clip-on-a-cut.md)
- [After `end`, an unnamed encoder that numbers from the clock stays refused](clock-numbers-stay-ended.md)
- [A small step of an edge's clock stopped its replays](clock-step-ends-the-lease.md)
- [A pause cut a body after `Connection: close`](close-cuts-a-body.md)
- [An edge that closed its port cut HTTP/2 bodies](closing-port-cuts-http2-bodies.md)
- [Commands forgot joined edges](commands-forget-joined-edges.md)
- [`restart`, `rekey`, `add` and `up` could stop nodes that the stream needed](commands-stop-nodes.md)
- [Commands stopped a node that the stream needed](commands-stop-what-is-needed.md)
- [A flood can close the operator's handshake](control-port-flood.md)
- [A journal that 0.3.0 had converted did not open](converted-journal-does-not-open.md)
- [About 90 cookies gave 431 under HTTP/2](cookies-count-as-headers.md)
- [Copies from a NAT pool stopped at a new init segment or key](copies-from-a-pool.md)
- [After an origin's outage, entries were dated 1970](copy-dates.md)
- [One file with a corrupt length aborted an origin at every start](corrupt-length-aborts.md)
- [Ten small ClientHellos a second stopped any node with a TLS port](costly-key-exchange.md)
- [A session was not limited by what its requests cost](costly-requests-with-a-session.md)
- [Five playlists killed two origins, and again at every start](crash-at-every-start.md)
- [In the first second of a cut, an edge refused a crowd by an old rule](crowd-refused-by-an-old-rule.md)
- [Crowded home links looked like a full link](crowded-homes-look-like-a-full-link.md)
- [What a crowd still costs](crowds.md)
- [One lost segment gave DASH an ad cue twice](cue-twice-after-a-lost-segment.md)
- [Three ways in which a takeover lost or repeated an ad cue](cues-at-takeovers.md)
- [A locked takeover lost sound that the backup had](locked-takeover-loses-sound.md)
- [A locked source's quick restart skipped a segment that the backup had](restart-before-locked-backup.md)
- [An MPD lost a break's end beside the next break's section](cue-in-beside-a-section.md)
- [A router that had lost the shields sent newcomers to a dead edge](cut-off-router-guesses.md)
- [dash.js waited 28 s if it joined as an event began](dash-at-kick-off.md)
- [DASH dropped a segment at the end of a clear lead](dash-clear-lead.md)
- [One request for a DASH clip killed an edge](dash-clip-kills-edge.md)
- [DASH clips lacked audio, were short, or got 404](dash-clip-lacks-audio.md)
- [A DASH clip lacked a last segment of a few frames, and its ad cue](dash-clip-lacks-short-end.md)
- [A DASH clip lost its video where the sound had dropped out](dash-clip-of-a-dropout.md)
- [DASH players froze after an outage](dash-clock-after-an-outage.md)
- [A break that was announced ahead stood in the wrong period](dash-cue-in-the-wrong-period.md)
- [DASH lost an ad cue that stood on a short segment](dash-cue-on-a-short-segment.md)
- [One ad break became an event for each of its segments](dash-cue-repeated.md)
- [No player could play an MPD whose timestamps began late](dash-empty-edit.md)
- [DASH frozen after an outage](dash-frozen-after-an-outage.md)
- [A test sought where dash.js can hang](dash-js-hangs-at-a-seek.md)
- [dash.js went back and paused, where it should have ended](dash-js-pauses-at-the-end.md)
- [A period names the wrong key for its first audio segment](dash-key-of-the-period.md)
- [DASH left out seconds between the video's discontinuity and the audio's](dash-long-audio-at-a-discontinuity.md)
- [DASH lost the start of an ad break](dash-loses-the-start-of-a-break.md)
- [DASH players did not report an event's end](dash-never-ends.md)
- [After lost audio, DASH leaves out a segment that has most of its sound](dash-resumes-late.md)
- [Stereo and 5.1 shared an adaptation set](dash-surround-with-stereo.md)
- [A segment timeline had overlaps and gaps of 1 ms](dash-timeline-overlaps.md)
- [DASH left out time where variants were cut unequally](dash-unequal-cuts.md)
- [A date range in force vanished after 4,096 others](date-range-dropped.md)
- [One date range ID had two start dates](date-range-id.md)
- [One packager behind a balancer got wrong dates](dates-behind-a-balancer.md)
- [A dead process's upload passed for a live one's, if its close came after it](dead-sender-seems-alive.md)
- [A leader that was cut off from the shields lowered no site](deaf-leader-lowers-nobody.md)
- [One demanding connection took half of a busy loop](demanding-was-a-promotion.md)
- [The demo undid an operator's end](demo-undoes-end.md)
- [The packager's discontinuity was dropped](discontinuity-dropped.md)
- [A replay from disk doubled a cache's memory](disk-reads-double-memory.md)
- [Numbers that were far apart overflowed a time](distant-numbers-overflow.md)
- [A copy that had diverged was listed if it came first](diverged-copy-listed-first.md)
- [One downloader stalled start-over viewers and the watch page](downloader-stalls-start-over.md)
- [A draft on a failed disk had its records billed twice (partly open)](draft-on-a-failed-disk.md)
- [The session log's draft stopped the log in a read-only folder](draft-stops-the-session-log.md)
- [`drain` ended playback on one machine, and did nothing to a router](drain-ends-playback.md)
- [`drain` took the edges' only shield if the operator could not reach it](drain-of-an-unheard-shield.md)
- [Audio and video drifted apart at each restart or takeover](drift-over-restarts.md)
- [A dropped language left its listeners only gaps](dropped-language.md)
- [After a restart with another ladder, viewers got gaps for ever](dropped-variant-gets-gaps.md)
- [One edge of 2,000 crashed](edge-crash.md)
- [Viewers are sent to an edge that only the nodes can reach](edge-cut-off-from-viewers.md)
- [A range's playlist could take back its last entry](growing-range-shrinks.md)
- [When a region returns, every edge calls every returning edge](edges-call-every-returning-edge.md)
- [With default settings an edge outgrew its memory cap](edge-outgrows-memory-cap.md)
- [An edge that could fetch no segment stayed ready](edge-without-segments.md)
- [The checksum of an empty ingest key was accepted](empty-ingest-key.md)
- [An empty origin copied a history that had been given up](empty-origin-takes-a-given-up-history.md)
- [Two encoders at one URL were mixed](encoders-mixed-at-one-url.md)
- [`end` did not hold against a backup that no origin had heard](end-and-an-unheard-backup.md)
- [`tidewave end` did not hold against an encoder that had just started](end-before-a-first-playlist.md)
- [An operator's end did not hold against a spooled run](end-does-not-hold.md)
- [An end marker, or an init segment that is not MP4, was given up after 30 s of an outage](end-given-up-in-an-outage.md)
- [An end did not hold against an upload just before it](end-just-after-an-upload.md)
- [`end` lapsed against an unnamed encoder that had never restarted](end-lapses.md)
- [The end marker of a backup that had not gone on air was dropped](end-of-a-backup-that-stands-by.md)
- [The end of an event took listed entries back](end-shortens-playlist.md)
- [An ended event's last segments were never read from disk](ended-tail-not-read-from-disk.md)
- [A listed entry changed when a page expired](entry-changes-at-expiry.md)
- [An entry can exceed the target duration](entry-over-target.md)
- [A packager took up to 5 s to move between distant origins](equal-masters-queue.md)
- [An escaped time got 400](escaped-time.md)
- [An ETag came back after a restore](etag-recurs-after-a-restore.md)
- [An event stayed open for a day after its encoder had ended](event-never-ends.md)
- [An expired HTTPS certificate replaced a good one](expired-certificate.md)
- [An origin that returns keeps its expired files for 70 s](expired-files-fill-a-disk.md)
- [Sessions expired while the origins were down, and then worked again](expired-in-an-outage.md)
- [A clip's MPD went backwards as its first segments expired](expiring-clip-moves.md)
- [A file that could not be deleted was forgotten](failed-deletions-forgotten.md)
- [Failed fetches counted as proof that a page was lost](failed-fetch-loses-a-page.md)
- [A failed read made an origin delete a good copy](failed-read-deletes.md)
- [Viewers of a silent edge stall in the next edge's handshakes](failover-handshakes.md)
- [A viewer whose edge went silent was held at the next edge](failover-is-held.md)
- [After a hole in the feed, the audio was gaps for good](feed-hole-leaves-audio-behind.md)
- [ffmpeg could not play DASH](ffmpeg-cannot-play-dash.md)
- [ffmpeg can lose a short last segment and its end marker](ffmpeg-drops-its-last-uploads.md)
- [Five origin fetches for one segment under congestion](fifth-origin-fetch.md)
- [A late segment was replaced by a file of the same name from a subfolder](file-from-a-subfolder.md)
- [What fresh seeds of the generator found](finds-of-fresh-seeds.md)
- [What the long sweep found with 2,000 seeds again](finds-of-the-long-sweep.md)
- [A backup that exits with 0 ends the event while the main is cut off](finished-backup-ends-event.md)
- [When a firewall forgot its connections, each cost a second](firewall-forgets-connections.md)
- [A first encoder whose clock was ahead hid all later clips](first-clock-ahead-hides-clips.md)
- [The first viewers got a master with no video, or with one variant](first-master-lacks-video.md)
- [A new channel's revocations lasted a day (partly open)](first-revocations-last-long.md)
- [A fleet's first router listened on loopback](first-router-on-loopback.md)
- [A run's first subtitle or audio segment was refused](first-segment-refused.md)
- [Links that came and went were taken for a full link](flapping-links-look-full.md)
- [A site whose edges were all stale or draining held no floating address](floating-addresses-vanish.md)
- [An edge of a history that was given up counted as having confirmed an order](forked-edge-confirms.md)
- [A stream with two audio languages crashed origins](freed-cell.md)
- [A fresh clip's playlist got 404](fresh-clip-gets-404.md)
- [A fresh DASH clip lacked its last segment](fresh-dash-clip-is-short.md)
- [A fresh range had no audio if that lagged](fresh-range-lacks-audio.md)
- [A thawed edge answered blocking reloads from its old timeline](frozen-blocking-reload.md)
- [A thawed machine sent playlists backwards](frozen-clock.md)
- [A full house refused paying viewers, and gave its reserve away](full-house.md)
- [A gap after a discontinuity had the old run's date](gap-date.md)
- [One gap froze a stood-in variant for 30 s](gap-froze-variant.md)
- [A restart at a fixed URL went unseen if its dates went on](gapless-restart.md)
- [A given-up folder and an old backup outvoted the kept history](given-up-history-wins.md)
- [Greedy downloads made an edge underrate its link](greedy-downloads-mislead-an-edge.md)
- [One greedy session stalled everybody on a narrow link](greedy-on-a-narrow-link.md)
- [CI passed while scenarios missed their guards](guards-not-asserted.md)
- [A backup site cannot lower the viewers that it takes in](guests-not-lowered.md)
- [`reload` applied a bad file on the nodes that accepted it](half-a-reload.md)
- [Half a segment of fMP4 stops ffmpeg and playbin3](half-a-segment.md)
- [Viewers stalled when a link above the edges was halved](halved-links-stall.md)
- [A stolen host stayed a parent after `rekey` and a reload](handshake-outlives-rekey.md)
- [A node that hung and was then reset stayed unreachable for 30 s](handshake-with-a-reset-machine.md)
- [One client's HEADs fill the uplink, and stall start-over viewers](heads-fill-the-uplink.md)
- [Edges took healthy sites for dead](healthy-sites-taken-for-dead.md)
- [Expiry cut entries off a playlist that stood still](held-entries-expire.md)
- [A lagging copy's first content was listed after a newer one](held-playlist-hides-a-copy.md)
- [Strangers' held requests took all of a stale edge's connections](held-refusals-take-connections.md)
- [A held round took over 4 s to an edge that lost its cell](held-round-and-lost-cell.md)
- [Uploads that a cut held up begin an event after the end](held-up-past-the-end.md)
- [A relay that had handed over sent newcomers to a dead edge](helped-relay-hears-no-places.md)
- [A hinted part gets 404 when the encoder restarts](hint-at-a-restart.md)
- [hls.js froze for 3 s after a choice of quality](hls-js-parts-out-of-order.md)
- [Hole within a period](hole-within-a-period.md)
- [A hung cache disk stalled viewers of the past](hung-cache-disk-stalls.md)
- [With a hung cache disk, a node neither started nor restarted](hung-cache-disk-stops-a-start.md)
- [A hung disk could hold a gigabyte of copies, whatever the memory cap](hung-disk-fills-memory.md)
- [Under `up`, a hung node could be neither replaced nor removed](hung-node-under-up.md)
- [A read that hung stopped the scrub, and the origin stayed ready](hung-read-stops-the-scrub.md)
- [One hung shield stalled rewinding viewers](hung-shield-stalls-rewinds.md)
- [One hung shield made joined edges miss a reload for a minute](hung-shield-stops-joined-reloads.md)
- [I-frame ranges held only sound while the picture was black](i-frame-holds-sound.md)
- [P frames were listed as key frames](i-frame-is-predicted.md)
- [`ingest.token` broke encoders after a rotation, and did not count after an edit](ingest-token-file.md)
- [A file that looked like a huge init segment held up an origin](init-of-many-tracks.md)
- [An unnamed run went back to a dead process's init segment](init-segment-goes-back.md)
- [An interrupted `restart` undrained an edge](interrupted-restart-undrains.md)
- [An expired join token could still read control ports](invitation-reads-control-ports.md)
- [An edge that was cut off from all nodes kept its port open](isolated-edge-stays-open.md)
- [What a test of the ISP features found](isp-features-tested.md)
- [Renumbering changed the IV of AES-256 segments](iv-of-aes-256.md)
- [Newcomers who joined near a gap gave up or hung](join-at-gap.md)
- [A joined edge got retired keys](joined-edge-gets-retired-keys.md)
- [A joined edge went back to an older cluster.toml](joined-edge-goes-back.md)
- [Joined edges kept an old file when a change came by restarts](joined-edge-keeps-old-file.md)
- [A joined edge went on asking a shield that had been revoked](joined-edge-misses-a-rekey.md)
- [A rendition that joined late damaged the others at every later ad](joiner-doubled-breaks.md)
- [A variant that joined at a restart stayed out of step with its ladder](joiner-out-of-step.md)
- [In formats 1 and 2, a joiner took the others' discontinuity away](joiner-took-the-break.md)
- [Renditions that join beside a backup or a restart lost segments, or their ladder](joiners-beside-a-backup.md)
- [A restart whose numbers jumped ahead got no discontinuity](jump-without-a-discontinuity.md)
- [A key in a `data:` URI reached the cache disks](keys-on-cache-disks.md)
- [A restore that was killed and run again forgot later rules](killed-restore-forgets-rules.md)
- [A narrow relay beside a lossy shield could lower a site](lacking-sample-lowers-a-site.md)
- [A rendition that lagged lost its first segments at each restart](lag-at-a-restart.md)
- [A lagging variant shifted clips after a takeover with a wrong clock](lag-shifts-a-wrong-clock.md)
- [A rendition that lagged over a jump of the dates got other discontinuity numbers for good](laggard-and-a-date-jump.md)
- [A lagging copy that went back got 200 ahead of its file](lagging-copy-goes-back.md)
- [A variant that lags stays out of the MPD](lagging-variant-leaves-mpd.md)
- [One large entry ended all contact between the origins](large-entry-stops-origins.md)
- [One start-over through large pages killed an edge](large-pages-kill-an-edge.md)
- [A date range in a dying run's last playlist was lost](last-date-range-lost.md)
- [A low-latency event's end gave Shaka Player a fatal error](last-hint-fails-shaka.md)
- [hls.js never ended a stream whose last segment had a frame or two](last-segment-taken-for-a-gap.md)
- [`SourceDied` never fired for a channel's last source](last-source-dies-unseen.md)
- [The last stand-in of a run that has stopped is late](last-stand-in-late.md)
- [In a ring of names, a late segment got the last turn's bytes](last-turn-of-a-ring.md)
- [A discontinuity that was 50 ms late broke an unnamed run in two](late-discontinuity.md)
- [An old upload put the end off, and an end cut a run off](late-end.md)
- [A late language was replaced by another](late-language-replaced.md)
- [An interrupted `revoke --lift` undid a later revocation](late-lift-undoes-a-revocation.md)
- [An undated variant that was late ended short of the others](late-rendition-ends-short.md)
- [A retention that was raised after the last upload was ignored](late-retention-ignored.md)
- [Sessions ended when the origins restarted and their link to the shields was late](late-shields-end-sessions.md)
- [Sound that began late left the first viewers silent](late-sound.md)
- [A variant whose first playlist was held up left its ladder for good](late-variant-apart.md)
- [Leap empties the MPD](leap-empties-the-mpd.md)
- [Leap hides an event](leap-hides-an-event.md)
- [A leap in the timestamps was listed as one long segment](leap-in-one-segment.md)
- [`take-down` named too early a time if `lease` was just lowered](lease-lowered-in-a-cut.md)
- [A length that the next playlist corrects was published as 0](length-comes-later.md)
- [The client library trusted its backups, its page and its own memory too far](library-among-untidy-backups.md)
- [The client library takes a start-over viewer past a ceiling](library-escapes-a-ceiling.md)
- [A start-over viewer who had loaded far ahead was never slowed](rested-player-escapes-a-ceiling.md)
- [`revoke --lift` missed a revocation by id that 0.3.0 had stored](lift-misses-old-revocation.md)
- [Four limits were used up by the past](limits-never-freed.md)
- [A segment that was listed before a ceiling was fetched last](listed-segment-goes-last.md)
- [`check` and `restart` accepted a `listen` at which no node calls](listen-where-no-node-calls.md)
- [An edge that could reach a shield was never served](live-edge-never-served.md)
- [A switch between locked encoders tore a segment and repeated it](locked-switch-tears.md)
- [A lone playlist that comes back under another name cannot be watched](lone-playlist-renamed.md)
- [A blocking reload got no answer under a long target duration](long-block-unanswered.md)
- [A step of an edge's clock that was longer than the lease stopped its replays](long-clock-step-ends-the-lease.md)
- [With a long `delta` every end marker is late](long-delta-delays-the-end.md)
- [An edge with many channels could not get its site lowered](long-ladder-drops-reports.md)
- [A long segment was taken for a jump of the clock](long-segment-shifts-clips.md)
- [A variant's long segment repeated its stand-ins](long-variant-repeats.md)
- [The pacer stalled viewers whose paths had only grown longer](longer-paths-stall.md)
- [An edge's loops closed their ports apart](loops-close-apart.md)
- [Nodes served by rules that they knew to be old](served-by-old-rules.md)
- [Beside a bad disk, an origin that returned was set aside by its own vote](set-aside-beside-a-bad-disk.md)
- [One silent origin made the other two run out of memory](silent-origin-fills-memory.md)
- [One slow reader held a restarting edge's viewers up for a second](slow-readers-hold-a-restart.md)
- [With several loops, separate sound counted as a second viewer](sound-counts-as-a-viewer.md)
- [A nearly full link drained its viewers' buffers, and nobody was lowered](nearly-full-link.md)
- [After a cut that outlasted the spool, a rendition lost all that push still held](spool-lost-after-a-long-cut.md)
- [Viewers who started over at different times stalled each other](start-over-playlists.md)
- [One client's made-up ranges kept start-over newcomers out](made-up-ranges-keep-newcomers-out.md)
- [Steering brought a CDN's viewers home in a herd](steered-home-in-a-herd.md)
- [A stopping edge missed new connections](stop-misses-new-connections.md)
- [An origin takes a lossy link for a full one](lossy-link-looks-full.md)
- [A lossy relay kept its cell waiting](lossy-relay-keeps-its-cell.md)
- [A file that no origin had blocked every restart of an origin](lost-file-blocks-restart.md)
- [`status` saw nothing wrong while a listed segment was lost](lost-file-unreported.md)
- [Low latency lost tags and segments when an upload was lost](low-latency-beside-tags.md)
- [Low-latency viewers stall at three faults](low-latency-stalls.md)
- [A site was lowered when a cut healed](lowered-after-a-cut.md)
- [Where requests are the limit, a loss of capacity stalled viewers](lowering-saves-only-bytes.md)
- [One session's made-up ranges got others' clips refused](made-up-ranges-refuse-others.md)
- [One client's many sessions fill the uplink, and stall start-over viewers](many-sessions-fill-the-uplink.md)
- [One client's many sessions took all places for ranges](many-sessions-take-the-ranges.md)
- [A backup listed an ad marker again that the main had listed](marker-twice-at-a-takeover.md)
- [After a change of encoder the master was untrue of what was listed](master-after-change.md)
- [A restart with another codec put its first segment under the old master](master-after-first-playlist.md)
- [A changed master that went to another origin was never used](master-at-another-origin.md)
- [After a take-down, a new run had the old run's master](master-during-a-take-down.md)
- [A new master rewrote listed periods](master-rewrites-periods.md)
- [A converted journal was checked only by numbers and checksums](migration-verifies-little.md)
- [An edge whose viewers could be moved lowered its site](moves-end-in-lowering.md)
- [The MPD listed a gap](mpd-lists-a-gap.md)
- [The MPD's property test failed by chance](mpd-property-fails-by-chance.md)
- [A request for an MPD crashed edges](mpd-reads-past-a-track.md)
- [The MPD stopped for good once audio had been 6 s late](mpd-stops-when-audio-lags.md)
- [A named run that began again with the same bytes was not listed](named-restart-on-the-same-input.md)
- [The watch page's native player failed at an event's start](native-player-at-kick-off.md)
- [A needless escape changed what a URL meant](needless-escapes.md)
- [Push restarted encoders that a restart could not help](needless-restarts.md)
- [Each new leader put the raise of a ceiling off](new-leader-puts-a-raise-off.md)
- [A restart under one number was listed with the old init segment](new-list-keeps-the-old-init.md)
- [Edges refused new sessions after a cold start](new-session-refused.md)
- [A redirected newcomer was held until its player gave up](newcomer-held-twice.md)
- [An event that another container began had the last event's settings](next-event-keeps-old-settings.md)
- [In a ring of names, a lost segment got the next turn's bytes](next-turn-of-a-ring.md)
- [Behind the manual's nginx, a crowd waited 5 s for a key](nginx-key-queue.md)
- [The manual's nginx served old playlists](nginx-old-playlists.md)
- [A stream that ran through the upgrade from 0.2.0 got no DASH](no-dash-after-upgrade.md)
- [DASH newcomers got 404 after long silence](no-mpd-within-silence.md)
- [Two short unnamed processes with no rendition in common](no-rendition-in-common.md)
- [Faults of relays and shields lowered a site](node-faults-lower-a-site.md)
- [Fresh sweeps listed five numbered broadcasts wrongly](numbered-runs-in-fresh-sweeps.md)
- [A named run that began again and changed origin replayed its last life](numbers-begin-again-elsewhere.md)
- [A named run whose numbers or names began again](numbers-begin-again.md)
- [A packager that numbered anew was told that it was too late](numbers-that-begin-again.md)
- [A takeover announced old ad breaks again](old-breaks-at-a-takeover.md)
- [A shield's old disk made its file the newest](old-disk-becomes-newest.md)
- [An origin with an old disk voted, and acknowledged segments vanished](old-disk-votes.md)
- [Init segments, keys and slates were forgotten after ten minutes](old-files-forgotten.md)
- [`status` missed a node with an old `session_lifetime`](old-lifetime-unnoticed.md)
- [An ended run's master replaced the live one](old-master.md)
- [An old order was obeyed again](old-order-obeyed-again.md)
- [An upgrade left old programs running, without a word](old-programs-unnoticed.md)
- [One channel's playlists stopped every channel](one-channel-stops-all.md)
- [One client made a router refuse newcomers while every edge was empty](one-client-takes-routers-turns.md)
- [In a site of nine edges or more, one overloaded edge was never relieved](one-edge-of-many-never-relieved.md)
- [Bug: the command for one file puts the sound late](one-file-out-of-step.md)
- [French viewers were given English](one-language-for-another.md)
- [Uploads of one name took memory by their square](one-name-squared.md)
- [One faulty origin evicted live edges](one-origin-evicts-edges.md)
- [One session took all of an edge's connections](one-session-takes-all-connections.md)
- [One machine's slow link lowered everybody else](one-slow-address.md)
- [`drain` took the only shield that the edges reached](only-reachable-shield.md)
- [Commands and reports that misled an operator](operator-misled.md)
- [An order for a channel that nobody sends to took a channel's place](order-takes-a-channels-place.md)
- [The token of one order was good for any order, for ever](order-token-lasts.md)
- [Where the bound on origin fetches is still broken](origin-bound-that-is-left.md)
- [One faulty shield made origin fetches grow with the number of sites](origin-fetches-grow-with-sites.md)
- [An origin could not catch up with a large timeline](origin-never-catches-up.md)
- [An origin under a memory cap died where it should have refused](origin-outgrows-memory-cap.md)
- [A restarted origin never caught up while the stream ran](origin-stuck-behind-a-large-entry.md)
- [Origins that caught up delayed the channel with priority again](origins-take-queueing-for-usual.md)
- [After a restore, origins waited for a shield that had stopped](origins-wait-for-a-dead-shield.md)
- [One folder of another history overwrote two sound origins](other-history-overwrites.md)
- [ffmpeg and GStreamer got segments that they could not decode](other-init.md)
- [An outage that began between two renditions lost a segment](outage-between-renditions.md)
- [An overflow CDN's key opened a blacked-out channel](overflow-key-and-blackout.md)
- [An overflow CDN's key opened paid channels](overflow-key-opens-paid-channels.md)
- [Pages that send credentials could not play from a CDN](overflow-with-credentials.md)
- [A start-over playlist got 503 as its oldest page expired](page-expires-under-a-request.md)
- [Eight things that the pages said or did wrongly](pages-mislead.md)
- [A channel with keys for access tokens was open to all](paid-channel-open.md)
- [Shared caches could keep a paid channel's segments](paid-segments-not-private.md)
- [Parts were listed that are longer than PART-TARGET](part-over-target.md)
- [The SRT passphrase was in push's log](passphrase-in-push-log.md)
- [Viewers could fetch the past of a channel with no rewind](past-by-guessed-numbers.md)
- [The past was offered with the newest master](past-has-the-newest-master.md)
- [All three origins missed a copy that nobody needed](phantom-missing-copy.md)
- [A first playlist that came twice began two runs](phantom-run.md)
- [Strangers at many addresses can hold newcomers' places (open)](places-held-by-strangers.md)
- [A player was left at an edge's own address](player-left-at-a-loopback-address.md)
- [Some players stop when their site dies](players-with-no-way-out.md)
- [An admitted viewer's playlist can get 503](playlist-refused.md)
- [A killed edge's port outlived its connections](port-outlives-its-connections.md)
- [`priority` did not help when the disks were short](priority-at-the-disk.md)
- [Probes of a nearly full link lowered its site](probes-of-a-full-link.md)
- [No origin ever knew that it was behind a proxy](proxy-never-noticed.md)
- [A cache that obeys RFC 9111 could reuse no pull](pulls-not-storable.md)
- [A running push kept calling a replaced origin's old address](push-calls-a-replaced-origin.md)
- [A clock that was set back kept push off the air](push-clock-set-back.md)
- [Push dropped uploads that were named in the query](push-dropped-file-queries.md)
- [Push forgot init segments during an ad break](push-forgot-init-segments.md)
- [Push exited with 0 after a loss](push-hid-losses.md)
- [A hung disk under push's spool stopped the stream](push-hung-disk.md)
- [Push went on with a retired token](push-kept-retired-token.md)
- [As a container's first process, push left zombies](push-left-zombies.md)
- [Push lost the last segment of GStreamer's hlssink](push-lost-hlssinks-last-segment.md)
- [Push hid one loss behind another, and reported one that was none](push-misreports-losses.md)
- [Push misses a restart with numbers from the clock](push-missed-a-restart.md)
- [Push exited with 0 when nothing was published](push-published-nothing.md)
- [Push repeated one encoder's video when another restarted](push-repeated-a-living-rendition.md)
- [Another local user could upload through a bare {url}](push-secret-in-process-list.md)
- [A script that was slow to fail ended the event](push-slow-failure-ended-event.md)
- [What push held died with it](push-spool-died-with-it.md)
- [Push did not stop while its feed was silent](push-stop-hung.md)
- [Stopping push's service lost the last segment](push-stop-signalled-twice.md)
- [Push gave a segment the wrong key](push-wrong-key.md)
- [After `retention` was raised, older replays stopped when the origins did](raised-retention-needs-origins.md)
- [Playing by time listed what was about to expire](range-about-to-expire.md)
- [A range that was still to come began too early](range-begins-early.md)
- [A range lost a segment](range-lacks-a-segment.md)
- [A range could list segments outside it](range-runs-over.md)
- [Rare untrue replies in rough broadcasts](rare-untrue-replies.md)
- [Full edges that knew their links stalled with no fault](rated-full-edges-stall.md)
- [The README's push ended with its origin](readme-push-dies.md)
- [The manual's SRT and RTMP recipes put any stranger on air](recipes-admit-strangers.md)
- [Four of the manual's recipes failed on real feeds](recipes-on-real-feeds.md)
- [Viewers on HTTPS were redirected to plain HTTP, or to a name without a certificate](redirect-leaves-https.md)
- [A redirect admitted to a paid channel long after its token had expired](redirect-outlives-token.md)
- [Routers sent newcomers to a drained edge's closed port](redirect-to-a-drained-edge.md)
- [Newcomers were sent to an edge that had died 6 s ago](redirects-to-a-dead-edge.md)
- [A busy moment made routers refuse newcomers long after it](refusals-after-a-busy-moment.md)
- [A router or edge that was cut off refused viewers by an old rule](refused-by-an-old-rule.md)
- [An init segment that was replaced during a take-down stayed in force](refused-replacement.md)
- [Segments that a take-down had refused went on air after `allow`](refused-segments-after-allow.md)
- [A segment that only waited for its turn was refused as too late](refused-while-waiting.md)
- [A playlist was refused, and then published](refused-yet-published.md)
- [A rehearsal blamed a site for another site's crowd](rehearsal-blames-another-site.md)
- [The rehearsal's report said untrue things](rehearsal-blames-the-cluster.md)
- [A rehearsal passed after a crash, and gave no verdict on a loss](rehearsal-passes-a-crash.md)
- [`take-down` counted an edge behind a rejecting firewall as confirmed](rejecting-edge-counts-as-confirmed.md)
- [`rekey` put a running host beyond the reach of any command](rekey-strands-running-host.md)
- [An interstitial's relative URI led to a 404](relative-interstitial-uri.md)
- [Sound edges waited for relays whose own links were bad](relays-hold-up-their-cell.md)
- [`remove` ended playback on one machine](remove-ends-playback.md)
- [`remove` took an edge from a player that had just joined](remove-misses-a-new-player.md)
- [Repair never ended on a slow link](repair-never-ends.md)
- [An origin said that it was repaired while it lacked segments](repaired-too-soon.md)
- [A rendition lists its last segment twice at a restart](repeat-at-a-restart.md)
- [Sixteen HTTP/2 connections stalled every viewer of a loop](repeated-header.md)
- [A restart's subtitles were lost if they all came before its video](repeated-subtitles-lost.md)
- [`replace-origin` dropped `advertise` and a chosen `data_dir` without a word](replace-origin-drops-settings.md)
- [A replaced key or init segment went with the wrong segments](replaced-key.md)
- [A replay began where a variant had joined](replay-begins-where-a-variant-joined.md)
- [A slate took the sound from a whole replay](replay-without-sound.md)
- [Without origins, uncached segments got all new replays refused](replays-refused-without-origins.md)
- [A request to a machine that goes silent freezes stock players](request-to-a-silent-machine.md)
- [`restart` mixed versions that refuse each other](restart-across-versions.md)
- [`restart` after an edit of an origin's port stopped the stream for good](restart-after-a-new-port.md)
- [A restart on the same input was not seen after an upgrade](restart-after-upgrade.md)
- [A named run that began again at its last number lost a segment and its discontinuity](restart-at-the-last-number.md)
- [`restart` waited in vain while one origin was left on 0.4.0](restart-beside-an-old-origin.md)
- [`restart` cut all three copies of one long segment](restart-cuts-all-copies.md)
- [`restart` gave up on an origin that was still reading its folder](restart-gives-up-on-a-large-folder.md)
- [An origin restarted into a `data_dir` that it could not use](restart-into-a-bad-folder.md)
- [`restart` went into a version that only the hosts had](restart-into-another-version.md)
- [One client that keeps starting again takes the places of many](restart-loop-takes-places.md)
- [An edge that restarted at a full house took too many viewers (partly open)](restart-overfills.md)
- [`restart` stopped a joined edge that could not start again](restart-strands-joined-edge.md)
- [Restart cases that an earlier release got right had been deleted or bent](restart-tests-deleted.md)
- [A restart with fewer `loops` reset the connections that waited](restart-with-fewer-loops.md)
- [A restarted main was taken for dead before its first video was due](restarted-main-taken-for-dead.md)
- [An origin that had just restarted let a dead process's files into the next run](restarted-origin-misdates.md)
- [Processes that shared one run number were mixed up](restarts-under-one-run.md)
- [`restore` overlooked a paused joined edge](restore-beside-a-paused-edge.md)
- [`restore` ran beside nodes whose control ports a firewall rejected](restore-behind-a-firewall.md)
- [A restore undid lifts, and forgot members](restore-drops-lifts.md)
- [A restore dropped the backup's stored settings](restore-drops-the-backups-settings.md)
- [Two more ways for a restore to undo a setting](restore-forgets-a-repeat.md)
- [A restore could not tell when a rule was given](restore-has-no-dates-for-rules.md)
- [`restore` left a disk full](restore-leaves-a-full-disk.md)
- [`restore` overlooked joined edges that still ran](restore-misses-joined-edges.md)
- [`restore` overlooked the edge that had joined last](restore-misses-the-last-join.md)
- [Origins that were restored from a backup rewrote listed entries](restore-rewrites-entries.md)
- [`restore` took a backup whose journal was cut short](restore-takes-a-cut-journal.md)
- [`restore` took a backup with damaged segments](restore-takes-damaged-files.md)
- [`restore` kept older rules, and claimed to keep some that it had not seen](restore-takes-the-wrong-rules.md)
- [A restore undid revocations, take-downs and paid settings](restore-undoes-denials.md)
- [`restore` refused a backup with 2,000 stored channels](restore-with-full-tables.md)
- [A longer retention was accepted and ignored](retention-ignored.md)
- [A retired ingest token still published what was waiting](retired-token-publishes.md)
- [The runbook's rotation of `entry` threw out every paying viewer](retirement-ends-sessions.md)
- [A restart lost its first segments when its first playlist had to be sent again](retried-first-playlist.md)
- [When lost sound came back, push held the pictures](returning-sound-holds-pictures.md)
- [Overflow URLs and cut-off edges outlive a revocation (open)](revocation-is-outlived.md)
- [One channel's key revoked another's viewers](revocation-reaches-other-channels.md)
- [Revocations took 32 times their stated memory](revocations-fill-caches.md)
- [A revoked session came back when `session_lifetime` was raised again](revoked-sessions-revive.md)
- [A herd of requests for one old segment cost over 100 origin fetches](rewind-herd.md)
- [Viewers who rewound killed an edge](rewinders-abort-an-edge.md)
- [Viewers who sought back outranked all live viewers](rewinders-outrank-live.md)
- [One origin's hung disk stalled all who played the past](rewinds-wait-for-a-hung-origin.md)
- [A ring of names listed old bytes after 16 turns](ring-after-many-turns.md)
- [Identical copies of an unnamed ring were taken for copies that differ](ring-in-copies.md)
- [A ring of names stopped if its files were uploaded ahead](ring-uploaded-ahead.md)
- [A roll-back erased all that was published since the upgrade](roll-back-erases.md)
- [After a command as root no node could start](root-takes-the-files.md)
- [`rotate everything` said "nothing was changed" after it had replaced every secret](rotation-before-the-edit.md)
- [On one machine, `rotate` often failed beside joined edges](rotation-outruns-a-shield.md)
- [Routers closed idle connections after 3 s](routers-close-early.md)
- [Bug: the RTMP recipe gave up after 10 s, not 5](rtmp-gives-up-late.md)
- [The RTMP recipe stayed off the air after a sender went silent](rtmp-sender-goes-silent.md)
- [After a restore, a packager that ran on was listed with the backup's init segment or key](run-outlives-a-restore.md)
- [Two silent runs took turns on air for ever](runs-take-turns.md)
- [One label could begin any number of runs](runs-without-limit.md)
- [Bug: `save` never got past a silent site](save-beside-a-silent-site.md)
- [Bug: `save` exited with 0 and half the match](save-from-a-stale-edge.md)
- [`save` exited with 0 though an event of its range had expired](save-misses-an-expired-event.md)
- [The scrub never read the disk](scrub-reads-page-cache.md)
- [The scrub was too slow for one real channel](scrub-too-slow.md)
- [Encrypted packed audio was spliced unchecked](sealed-audio-spliced.md)
- [A name's second address was never tried](second-address-never-tried.md)
- [For 20 s after a raise of the ceiling, a new loss was not answered](second-loss-unanswered.md)
- [A second restore undid a take-down from before an upgrade](second-restore-after-an-upgrade.md)
- [A second restore made a paid channel free](second-restore-frees-a-channel.md)
- [A second fault held a live segment up for seconds](second-shield-fault-holds-a-segment.md)
- [Traffic secrets of closed TLS connections stayed in memory](secrets-in-freed-memory.md)
- [An upload that the network held up went on air after `allow` (partly open)](sent-before-allow.md)
- [A session that began at a cut-off edge lost the length of the cut](session-begun-in-a-cut.md)
- [A crash or a full disk lost minutes of the session log](session-log-loses-minutes.md)
- [On an upgraded cluster, `restore` did not end sessions](sessions-of-an-unnamed-history.md)
- [Sessions do not age while the origins are down (open)](sessions-outlast-their-end.md)
- [Sessions outlived folders that were put back by hand](sessions-outlive-a-restore.md)
- [A reload did not say that a live event keeps its settings](settings-wait-unannounced.md)
- [Shaka Player keeps asking a dead CDN for one segment](shaka-clings-to-a-dead-cdn.md)
- [Shaka Player can miss the end of an event](shaka-misses-the-end.md)
- [Shaka Player shuns its backup for a minute](shaka-shuns-its-backup.md)
- [`status` missed sharers on an overflow CDN, and listed honest viewers](sharers-miscounted.md)
- [A shield exited if its file was replaced while it started](shield-reads-its-file-twice.md)
- [Shields reported their file for ever, and a dead one held the new file back](shields-report-for-ever.md)
- [Shields filled their places for rewinds waiting for each other](shields-wait-for-each-other.md)
- [A short `log_history` paused publishing](short-history-pauses.md)
- [With operator_ends, Chromium looped a short last segment](short-last-loops.md)
- [The right key was refused for segments with an unusual extension](short-padding.md)
- [The short piece before a discontinuity was refused](short-piece-refused.md)
- [An unnamed ring lost a short segment at a late discontinuity](short-segment-at-a-late-discontinuity.md)
- [A reload during a start ended the node](signals-at-start.md)
- [Silence was too long, or missing at the start of an ad](silence-too-long-or-missing.md)
- [Strangers on `control_port` took the descriptors kept for files](silent-connections-take-descriptors.md)
- [A slate was listed after all three origins had deleted it](slate-deleted.md)
- [A few slow viewers behind an HTTP/2 proxy lowered the site](slow-viewers-behind-http2.md)
- [Steering came too late, or led to the wrong place](steering-is-late-or-wrong.md)
- [Over HTTP/2 an edge noticed a narrowed link seconds late](slices-hide-a-backlog.md)
- [A router with a slow clock locked out Bearer tokens](slow-clock-locks-out-tokens.md)
- [A slow provider stalled the viewers of other providers](slow-provider.md)
- [A slow uplink was taken for a backlog](slow-uplink-taken-for-a-backlog.md)
- [Two dozen slow viewers lowered a site and closed an idle edge](slow-viewers-lower-a-site.md)
- [Three small faults of the commands](small-command-faults.md)
- [Ranges of under half a segment passed the pacer](small-ranges-pass-the-pacer.md)
- [An idle edge rationed small replies](small-replies-rationed.md)
- [Restarted edges each pulled their own snapshots over the uplink](snapshot-herd.md)
- [A cache that needed a large snapshot never caught up](snapshot-never-finishes.md)
- [A snapshot of another history could leave old settings in force](snapshot-with-other-settings.md)
- [A cache took a snapshot of any size](snapshot-without-limit.md)
- [The first viewers get a master with only the sound](sound-before-the-master.md)
- [After a restart with another ladder, a video playlist listed sound](sound-in-a-video-playlist.md)
- [A source whose video had died kept the air with its sound](sound-keeps-the-air.md)
- [Sound or subtitles were offered as the only variant](sound-offered-as-variant.md)
- [Opus sound counted as video](sound-that-counts-as-video.md)
- [A shield's failed requests counted long after its fault](spent-requests-outlast-a-fault.md)
- [A splice just after a cut got two discontinuities](splice-after-a-cut.md)
- [Uploads that push had spooled passed for new ones](spooled-uploads-pass-for-new.md)
- [A shared session with one address at each edge is not reported (open)](spread-sharing-unseen.md)
- [The SRT recipe dropped every language but one](srt-recipe-dropped-languages.md)
- [A file that was copied out early stopped joins](staged-file-stops-joins.md)
- [Sessions ended when one origin joined after the others had renamed the history](staggered-origins-end-sessions.md)
- [A retired key stayed in force on one edge, unnoticed](stale-keys-unnoticed.md)
- [A starting or cut-off node judged viewers by rules that it did not have](stale-node-refuses-viewers.md)
- [A rehearsal passed though its viewers stalled](stalls-not-counted.md)
- [Playing viewers stalled when a link filled or narrowed](stalls-under-overload.md)
- [A variant that was stood in for lost an open date range early](stand-in-loses-a-date-range.md)
- [A stand-in showed the wrong moment of the match](stand-in-wrong-moment.md)
- [Shaka Player skipped 5 s of a start-over](start-over-skips.md)
- [Shaka Player skipped 5 s of a start-over through another CDN](start-over-through-a-cdn.md)
- [Relays that were short of processor time lowered their site](starved-relays-lower-the-site.md)
- [`status` showed the channels of an origin that was kept out](status-of-another-history.md)
- [A stranger could put a terminal control into `tidewave status`](status-prints-controls.md)
- [`status` said that nothing was wrong while viewers were refused or rebuffered](status-says-nothing-is-wrong.md)
- [Steering assumed the players that we test](steering-and-other-players.md)
- [Content Steering stranded dash.js, and froze low-latency hls.js](steering-strands-players.md)
- [A stolen edge could block the rotation of the keys that it held](stolen-edge-blocks-rotation.md)
- [A stolen edge can copy sessions, and under HS256 make them (open)](stolen-edge-makes-sessions.md)
- [A stolen relay could give its cell a false timeline](stolen-relay.md)
- [A stolen shield can mislead every edge (open)](stolen-shield-misleads-all.md)
- [A backup that was taken by the runbook could be refused](stopped-origin-lacks-copies.md)
- [A channel whose video had stopped was reported as healthy](stopped-video-looks-healthy.md)
- [Stored settings failed open](stored-settings-fail-open.md)
- [Another server at a former edge's address blocked `rotate everything`](stranger-blocks-rotation.md)
- [On a halved link, old transfers starved beside new ones](stuck-transfers-starve.md)
- [An edge that only stuttered lowered its site](stuttering-edge-lowers-its-site.md)
- [With subtitles, one hole spoiled the time after it](subtitles-at-a-hole.md)
- [Long subtitles hid a short outage](subtitles-hide-an-outage.md)
- [Late subtitles overlapped their gaps by more than is allowed](subtitles-slip.md)
- [Subtitles that were ahead turned the video into gaps](subtitles-turn-video-into-gaps.md)
- [5.1 sound was taken for stereo](surround-taken-for-stereo.md)
- [`switch` said "done", held the playlists, and was dropped](switch-dropped.md)
- [Low-latency switches repeat what parts have shown (open)](switches-repeat-parts.md)
- [A take-down held up another channel's segment](take-down-holds-equal-bytes.md)
- [A take-down freed no file that had never been listed](take-down-kept-unlisted-files.md)
- [A takeover after an outage of all origins skips the backup's backlog](takeover-after-an-outage.md)
- [A takeover after a long outage outruns the live window](takeover-outruns-the-window.md)
- [A takeover opened an ad break again](takeover-repeats-ad-break.md)
- [A takeover made two discontinuities](takeover-two-breaks.md)
- [A test's server ran on while its fixture was destroyed](test-server-outlives-its-fixture.md)
- [Some tests guessed their ports](tests-guess-their-ports.md)
- [A thawed edge that was cut off served replays beyond its lease](thawed-edge-outlives-its-lease.md)
- [ffmpeg lost segments and its end marker over HTTPS](ticket-cuts-uploads.md)
- [Timestamps that went back at midnight got no discontinuity](timestamps-at-midnight.md)
- [Whole tokens reached the access log](tokens-in-access-log.md)
- [A site whose edges have a few viewers each was never lowered](too-few-to-be-lowered.md)
- [A player with too little buffered stalls when an edge goes silent](too-little-buffered.md)
- [A cluster took more channels than it could publish in time](too-many-channels.md)
- [A torn segment is listed longer than it is](torn-segment-overstated.md)
- [A takeover dropped true ad cues as repeats](true-cues-taken-for-repeats.md)
- [MPEG-TS was listed under an fMP4 init segment](ts-under-map.md)
- [Two commands at once stopped two origins, or lost a key](two-commands-at-once.md)
- [Two processes of one edge sent playlists backwards](two-processes-of-one-edge.md)
- [Bug: nginx gave gzip to clients that had not asked for it](two-vary-lines.md)
- [Two queues of a cache had no bound](unbounded-queues.md)
- [A vote that was never chosen made a restore undo lifts](unchosen-vote-undoes-lifts.md)
- [A stopped rendition kept undated ranges from ending](undated-gaps-never-end.md)
- [Uneven syncs, or a slow leader, put every channel ever further behind](uneven-syncs.md)
- [Unnamed runs got a dead process's init segment, or a row of gaps, after a stall](unnamed-after-a-stall.md)
- [Behind a proxy, an unnamed restart was listed with another process's files](unnamed-behind-proxy.md)
- [Unnamed crash loops](unnamed-crash-loops.md)
- [Unnamed runs were refused, or held up, with no fault of their own](unnamed-refusals.md)
- [An unnamed ring of names listed an upload from the turn before](unnamed-ring.md)
- [One unnamed process was taken for two](unnamed-run-split.md)
- [Unnamed runs were listed on guesses](unnamed-runs-guessed.md)
- [A ladder that could not be read, and had no master, was never offered](unreadable-ladder-never-offered.md)
- [A file that a killed origin had not synced stayed so for over 30 s](unsynced-file-skipped.md)
- [A playlist got 200 though a segment was never published](untrue-200.md)
- ["Came too late" for a segment that had not](untrue-refusal.md)
- [With regions, an unwatched segment took over 500 ms when a shield had just stopped](unwatched-segment-waits.md)
- [`up` started a node again that `remove` or `replace-origin` had stopped](up-starts-a-removed-node.md)
- [`up` stopped every node when it could not print, or got SIGHUP](up-stops-every-node.md)
- [The upgrade from 919eca0 could ignore a new key, or refuse a packager for good](upgrade-forgets-addresses.md)
- [After an upgrade, a late variant gave its ladder a discontinuity too many](upgrade-inherits-a-wrong-place.md)
- [After an upgrade from 0.3.0, origins could differ about an older event](upgrade-parts-the-origins.md)
- [After a low-latency event, origins missed parts that 0.3.0 had deleted](upgrade-wants-deleted-parts.md)
- [Variants that were cut alike were separated for the rest of the event](variants-apart.md)
- [Chromium could not play through the manual's Varnish](varnish-answers-playlists-with-206.md)
- [The manual's Varnish cached nothing for viewers with cookies](varnish-cookies.md)
- [hls.js died on a master that named only its audio's codec](video-without-codecs.md)
- [Loss on viewers' own links closed an idle edge](viewers-own-loss.md)
- [Viewers who could not be moved waited 3 s for a ceiling](viewers-who-cannot-be-moved.md)
- [After a retry, playlists heard that a listed segment was awaited](waiting-after-a-retry.md)
- [Joined edges that waited for `apply` were evicted for good](waiting-edges-are-evicted.md)
- [An edit that waited for a restart made commands stop the stream](waiting-edit-breaks-commands.md)
- [Viewers waited for seconds beside greedy downloads](waits-beside-downloads.md)
- [Waits that held up no encoder put off takeovers by 30 s](waits-that-put-off-takeovers.md)
- [One origin's wrong wall clock made a restart out of nothing](wall-clock-makes-restart.md)
- [The watch page understated the delay after a reload](watch-page-delay.md)
- [The watch page kept its figures through an outage](watch-page-figures.md)
- [The watch page lost a viewer's place when its edge restarted](watch-page-loses-its-place.md)
- [After a start-over, the watch page promised the next event and did not play it](watch-page-never-plays-the-next.md)
- [The watch page played on after an outage, though it was paused](watch-page-unpauses.md)
- [What a stolen edge can do, and keeps](what-a-stolen-edge-keeps.md)
- [The session log left out replies that had arrived whole](whole-replies-not-billed.md)
- [An origin that lagged obeyed withdrawn keys](withdrawn-key-at-a-lagging-origin.md)
- [A withdrawn ingest key read a playlist back from an origin that lagged](withdrawn-key-reads-back.md)
- [A wrong clock cut ranges short](wrong-clock-cuts-ranges.md)
- [One edge's wrong clock made sound edges refuse its viewers](wrong-clock-expires-sessions.md)
