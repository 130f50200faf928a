# One packager, load generator and supervisor for each language and kind of time

A review counted 7 load generators, 8 test packagers and 6 supervisors. A search for repeated lines found none of them: each was
written afresh. So they were listed by what they do: who writes a media playlist, who follows one, and who starts a node.

`tests/outside` has its own of all three on purpose. It checks the product with no code in common, so a shared mistake cannot hide.

## Packagers

| Where | The one | What was merged into it |
|---|---|---|
| JavaScript, real time | `tests/end_to_end/support/packager.mjs` | Eight copies: `RandomChannel`, `Stream`, `bench/publisher.mjs`, and those in the tests of origins, expiry, operations and the broadcast (two) |
| C++, real time | `tools/rehearse/packager.h` | Nothing: the benchmark already ran it |
| C++, virtual time | `tests/support/packager_playlist.h` writes the playlists | Those of the simulator, `ingest_rig.h` and `origin_trio.h` |
| C++, random broadcasts | [`tests/packager`](ingest-comparison.md) | The rough, varied and random packagers, and their oracles |

The JavaScript one takes the function that uploads. The copies differed there and nowhere else: one must get 200 at once, one
stays with an origin until it fails, one begins at the first origin each time, and the benchmark needs a cheaper client than `fetch`.
Options for all four would have been longer than the four functions.

In virtual time only the text is shared, and it is the same to the byte. Three things still decide when uploads are sent.
`sim::Packager` reacts to replies and checks deadlines. The generator draws a whole schedule beforehand, because its oracle needs
the truth behind each request. The unit tests send one upload at a time. Joining them would change what every recorded seed plays.

Tests of malformed or unusual playlists keep their text in the test. Real encoders are run by `media.mjs` and `test-card.mjs`.

## Supervisors

| Where | The one | What was merged into it |
|---|---|---|
| C++, real time | `ops::NodeProcess`, on `ops::Process` | The restart rules of `tidewave up` and of a rehearsal's nodes |
| JavaScript, real time | `Workspace` and `Child` in `support/process.mjs` | The spawning in `bench/tree/compare.mjs`. `Cluster`, `Fleet` and `Operator` only say what to start |
| C++, virtual time | `sim::Tree` | |

The benchmark starts its servers with `ops::Process` and restarts none: a process that ends must fail the round.

## Load generators

None was merged. A second reading compared them line by line, and found one piece written more than once: three end-to-end tests picked URLs
out of a playlist by themselves, and now use `urlsIn`. `bench::Load` adds only its schedule to the audience's `Session`, `ClientDriver` and
`Dialer`. The pool's viewer and `sim::Watchers` have only the calls of the playlist parser in common, and opposite rules: a redirect is normal
for one and a violation for the other.

| Where | The one | Beside it, and why |
|---|---|---|
| C++, real time | `tools/audience` | `bench::Load` is an open-loop schedule for the same sessions, connections and checks |
| JavaScript, real time | `support/viewer.mjs` | `bench/idle-viewers.mjs` is built into `tidewave-tools`, and speaks HTTP/2 and TLS 1.2, which our client cannot |
| C++, virtual time | `sim::load::Viewer`, which drives overload control with no HTTP | `sim::Watchers` and the pool's viewer are checks and no load: one asks every edge at once, and the other follows redirects |

`audience/rude_clients` follows playlists without `Session`, which would give up on a reply that is not being read, and has only one connection.

hls.js, h2load and wrk are other people's clients, and are run for that reason.

Running `audience::Player` in the simulator was considered, as it reads no clock. It accepts only the self-describing segments of
`audience/synthetic.h`, and retries a refusal where the simulator's viewers report it. That would have changed the workload and weakened the check.
