# Journal

Each entry records a decision or a bug as it was understood at the time: the problem, the options and their numbers, and the wrong guesses.
The [manual](../README.md#manual) describes the present. [Bugs](bugs/README.md) have a folder of their own, and [the open ones](open-bugs.md) a page.
Every developer, tester, reviewer and reader that an entry names is a model. Entries from before 0.5.0 use [the code's old names](build-time.md#the-names).

## The decisions in force

| Decision | Entry |
|---|---|
| One ordered log holds all channels, and holds decisions, not uploads | [The timeline](timeline.md) |
| Three origins agree on each entry. One that starts cannot trust its own disk | [Agreement](origin-agreement.md), [catching up](origin-catching-up.md) |
| Ingest states a contract, and refuses what it would have to guess | [The contract](ingest-contract.md), [no inference](ingest-no-inference.md) |
| Segments are placed by their media time | [Placement](ingest-placement.md) |
| `tidewave push` delivers an encoder's uploads to all three origins | [Push](push.md) |
| The log is streamed down the tree, and a site lists a segment only once it is released | [Streaming](streamed-timeline.md), [releases](releases.md) |
| Every playlist waits for a proof that its edge is up to date. No clock is trusted | [The proof](proof-for-every-answer.md) |
| Holes, leaps and the time of day are settled once, at ingest | [Holes](holes.md), [air time](air-time.md) |
| The leader decides, and the others only apply. A level in the log says by which rules | [Levels](levels.md) |
| Only the player can leave a silent machine, so we ship a library | [The client library](client-library.md) |
| Old entries leave memory for sealed pages | [The archive](archive.md) |
| Caches pull segments by consistent hashing, once for each object, and hedge a slow fetch | [Hashing](shield-hashing.md), [coalescing](coalescing.md), [hedging](hedging.md) |
| A site's edges share their fetches | [Cells](cells.md) |
| Any edge can check a session alone | [Session tokens](session-tokens.md) |
| One controller admits, moves, lowers and refuses, by measured pressure | [The controller](controller.md), [its redesign](overload-redesign.md) |
| Each node has a key of its own, which gives its role and site | [Credentials](node-credentials.md) |
| Roles do no I/O, so the simulator runs the real code | [Simulation](simulation.md) |
| What to speed up is chosen from a table of the full count | [Where the time goes](where-the-time-goes.md) |
| Shields and origins lend their sockets to other threads for handshakes and large bodies | [Socket threads](socket-threads.md) |
| Settings, keys and certificates spread through the log, signed by the operator | [Applying](applying-settings.md), [certificates](certificates.md) |
| Two origins set a lost third aside, so that either can restart | [Setting aside](set-aside.md) |
| A lost site's viewers go to backups that their master named | [Site loss](site-loss.md) |
| An edge uses the kernel's TCP, unless the operator chooses the direct transport | [The default transport](default-transport.md) |
| Capacity is measured on a realistic path, not on loopback | [The realistic path](realistic-path.md) |

All entries follow by subject. Those that were [replaced](#replaced) come last.

## Ingest

- [A clock for uploads, and replies that are proved](ingest-clock-and-replies.md)
- [The old and the new ingest engine, under one generator](ingest-comparison.md)
- [Ingest by contract](ingest-contract.md)
- [The last known wrong answers to numbered runs](ingest-numbered-runs.md)
- [Placing segments by media time](ingest-placement.md)
- [A second encoder, and copies that diverge](ingest-second-encoder.md)
- [Reading the media](media-reader.md)
- [What a backlog did to `tidewave push`](push-backlogs.md)
- [`tidewave push`](push.md)
- [Holes and leaps are settled once, at ingest](holes.md)
- [The time of day is decided at ingest](air-time.md)
- [Lost sound becomes silence](silence.md)
- [Sound and pictures whose clocks have parted](parted-clocks.md)
- [When an end marker is obeyed](vouched-ends.md)
- [Feeds are damaged before real packagers](damaged-feeds.md)
- [The random packager](random-packager.md)
- [Ingest no longer guesses who sent a file](ingest-no-inference.md)
- [Narrow uplinks, other ladders and rare cues in the generator](ingest-generator-uplinks.md)

## Origins and storage

- [Splitting the live window from the archive](archive.md)
- [One channel must not delay another](channel-isolation.md)
- [How the origins agree](origin-agreement.md)
- [An origin that may have forgotten](origin-catching-up.md)
- [Setting a lost origin aside](set-aside.md)
- [Origins in three regions](origin-distance.md)
- [Fewer crossings for a segment](pipelined-commits.md)
- [An origin's memory](origin-memory.md)
- [Less work on an origin's loop](origin-loop.md)
- [Overload at the origins](origin-overload.md)
- [Storage at the origins](origin-storage.md)
- [The stored format, and one migration](stored-format.md)
- [Levels, and one state after an upgrade](levels.md)
- [Level 3](level-3.md)
- [Rolling upgrades](rolling-upgrades.md)
- [A date for each revocation and each lift](dates-of-lifts.md)

## The timeline and playlists

- [What a blocking reload gets when the stream pauses](blocking-reload-timeout.md)
- [DASH from an HLS timeline](dash.md)
- [The home edge](home-edge.md)
- [Low-Latency HLS at the edge](low-latency.md)
- [Cutting parts](parts.md)
- [Testing with real players](players.md)
- [The client library](client-library.md)
- [Steering stock players away from silence](steering-from-silence.md)
- [Changing the text of playlists in a running cluster](playlist-format.md)
- [What players make of our playlists, and what packagers send](playlist-text.md)
- [Releasing segments to a thousand sites](releases.md)
- [Fetching a segment while the origins agree](announcements.md)
- [Keeping each site's ceilings and release outside the events](sites-outside-events.md)
- [Listing one variant's segments in another's playlist](splicing.md)
- [Every answer waits for its proof](proof-for-every-answer.md)
- [An MPD that holds through holes and outages](dash-timelines.md)
- [Streaming the timeline](streamed-timeline.md)
- [One timeline for all channels, holding decisions](timeline.md)
- [Resolving a range once](ranges.md)

## Caches

- [Cells: a site fetches a segment a few times](cells.md)
- [One fetch per object, and a bound that the shields enforce](coalescing.md)
- [A full link above the edges](full-links.md)
- [When a fetch is slow](hedging.md)
- [The hot segment](hot-segment.md)
- [When a shield may ask the origins again](origin-bound-retries.md)
- [Spreading the calls of a region that returns](region-return.md)
- [Regions, and shields that go silent](regions.md)
- [Which shield gets a segment](shield-hashing.md)
- [Bounding what a shield has in flight](shield-send-window.md)
- [Slow shields in a large fleet](slow-shields.md)
- [Pooling a site's caches](site-pool.md)
- [Start-over from disk](disk-reads.md)
- [Bodies and pages carry their own charge](memory-charges.md)

## Overload

- [How much of a core to admit](admitted-share.md)
- [Another CDN, as a front and as overflow](another-cdn.md)
- [A mass change of channel](channel-change.md)
- [One controller](controller.md)
- [A crowd at a busy edge](crowd.md)
- [Refusals while there is room](last-resort.md)
- [Keeping a small channel to a few sites](site-preferences.md)
- [A full house: reserves, tiers and the queue](queue.md), and [its bugs](bugs/full-house.md)
- [Capacity figures that are true, or say that they are unknown](true-capacity.md)
- [Estimating a narrowed link](link-estimate.md)
- [Lowering viewers when a link is full](lowering.md)
- [Overload control, redesigned](overload-redesign.md)
- [Fewer packets, timers and acknowledgements](paced-writes.md)
- [One pool of places: redirects and routers](redirects.md)
- [A lost site's viewers go elsewhere](site-loss.md)
- [A viewer's site goes by its network, its ISP and its place](routing-by-isp.md)
- [One ISP can have a ceiling](isp-ceilings.md)

## Serving and security

- [Access tokens with private keys](access-tokens.md)
- [Defaults that left a token or a channel open](safe-fleet-defaults.md)
- [Clients' addresses, names and ports](addresses-and-names.md)
- [Channels' settings by HTTP](channel-api.md)
- [Memory that connections hold](connection-memory.md)
- [The direct transport](direct-transport.md)
- [The direct transport's TCP](direct-tcp.md)
- [Dropping the direct transport's redundant acknowledgements](thinning-acks.md)
- [An edge core, again: the cipher and cache misses](edge-core.md)
- [What the direct transport does when its host is in the way](direct-safety.md)
- [A broker keeps the direct transport's capabilities](direct-broker.md)
- [Cheaper TLS handshakes](tls-handshakes.md)
- [What an ordinary server gets, and the gates of the direct transport](default-transport.md)
- [The HTTP server, and what an edge core is spent on](http-server.md)
- [Handshakes and transfers on other threads](socket-threads.md)
- [Pacing and ordering replies on HTTP/2](http2-streams.md)
- [Edges that join by themselves](joining-edges.md)
- [Spreading settings through the log](applying-settings.md)
- [Who says which rules are in force](rules-in-force.md)
- [Certificates](certificates.md)
- [Units, the image and the walk-through](installing.md)
- [A credential for each node](node-credentials.md)
- [Revoking sessions and accounts](revocation.md)
- [Session tokens and entries](session-tokens.md)
- [Territories](territories.md)
- [TLS ticket keys](ticket-keys.md)
- [Who encrypts a viewer's bytes](tls-records.md)
- [The kernel's path: XDP, and what else gained](xdp.md)

## Operating

- [The session log is summed in memory, and written once a minute](session-log.md)
- [Changing a running cluster](changing-a-running-cluster.md)
- [Status of 2,043 nodes in two seconds](fleet-status.md)
- [What viewers experience](viewer-experience.md)

## Testing and measuring

- [How the audience judges, and stays cheap](audience.md)
- [The baseline, and how the benchmark was made](baseline.md)
- [A third of the build time](build-time.md)
- [A CI of twelve minutes](ci.md)
- [Cores and a network for each test](test-isolation.md)
- [Eased tests, narrowed promises and unsteady tests](eased-tests.md)
- [Expected failures that can fail](expected-failures.md)
- [An edge core's roofline](edge-roofline.md)
- [The figures of 0.5.0, and rehearsals under the direct transport](release-figures.md)
- [Growing to four million viewers](full-count.md)
- [Where the time goes](where-the-time-goes.md)
- [An audience that a slow machine cannot spoil](audience-on-many-machines.md)
- [A check from the outside](outside-check.md)
- [Measuring the edge on a realistic path](realistic-path.md)
- [Charging the edge for its receive queue](receive-queue.md)
- [How a rehearsal is built, and how it does its faults](rehearsal.md)
- [Which known issues really cannot be fixed](remaining-limits.md)
- [What the scenarios gave](scenario-results.md)
- [Deterministic simulation](simulation.md)
- [One packager, load generator and supervisor for each language and kind of time](test-gear.md)
- [What the releases of fixes cost](cost-of-the-fixes.md)
- [Freezes that were only printed](freezes-that-were-only-printed.md)
- [Where the manual disagreed with itself](manual-contradictions.md)
- [Where the guarantees said less than 0.4.0's](promises-of-0.4.0.md)
- [Figures of earlier releases](earlier-figures.md)
- [Restored tests of the generator, and what they find](restored-generator-tests.md)
- [Work that is only in the history](unreleased-work.md)
- [CI plays the whole overload sweep](whole-overload-sweep.md)

## Replaced

| Entry | Replaced by |
|---|---|
| [Making one stream from what packagers send](ingest.md) | [Ingest by runs and rows](ingest-runs.md) |
| [Ingest by runs and rows](ingest-runs.md) | [Ingest by contract](ingest-contract.md) |
| [Lining renditions up](lining-up.md) | [Placing segments by media time](ingest-placement.md) |
| [Tying a playlist to its run](ingest-ties.md) | [Ingest no longer guesses who sent a file](ingest-no-inference.md) |
| [Two processes at one URL](ingest-identity.md) | [Ingest no longer guesses who sent a file](ingest-no-inference.md) |
| [Starts that a fault has lost](ingest-lost-starts.md) | [Ingest no longer guesses who sent a file](ingest-no-inference.md) |
| [How caches follow the timeline](refresh.md) | [Streaming the timeline](streamed-timeline.md) |
| [Admission by measured pressure](admission.md) | [One controller](controller.md) |
| [A pacer that cannot do harm](pacer.md) | [One controller](controller.md) |
| [Loopback figures at 919eca0](loopback-figures.md) | [Measuring the edge on a realistic path](realistic-path.md) |
| [The fleet's figures before cells](fleet-figures.md) | [Where the time goes](where-the-time-goes.md) |
| [The first figures of XDP and the direct transport](direct-figures.md) | [What an ordinary server gets](default-transport.md) |
| [Stale-while-revalidate, and the choice of δ](stale-while-revalidate.md) | [Every answer waits for its proof](proof-for-every-answer.md) |
