# A credential for each node

## The problem

In 919eca0 all nodes of a role showed one bearer token. One request with the edges' token set another site's ceiling
to 1 bit/s and put an invented site into the timeline. A removed edge went on receiving a paid channel. Changing the
token and reloading took every site off the air, because a node knew one token for each role and needed a restart for
its own.

Two later designs raised the bar. Edges now call their neighbours, so a receiver is no more trusted than its caller.
And the file may list 20,000 edges that all start at once.

## Options

Only the last was built. The others fell to reasoning.

| Option | Why not |
|---|---|
| A random token for each node, with its checksum in the file | Every receiver learns the token. A stolen edge could be its neighbour at any shield. |
| The name in the TLS client certificate | One machine runs without TLS, and a host's certificate covers several nodes. |
| A secret for each pair, by X25519 | It would do, but a stolen key also lets the thief be anybody towards that node, and it is a second mechanism beside the operator's key. |
| A signature on each request | A verification for each of 20 polls a second, from every caller. |
| **An Ed25519 signature of the receiver's public key** | Chosen. It is made and verified once for each pair, then compared by checksum. |

The first draft signed the receiver's name, as orders do. But `replace-origin` keeps a name and `add` can reuse one, so
the tokens that a stolen node had collected would have worked at its successor.

The check is made on every request, before the tier's handler. So a reload revokes open connections without closing
any. Verified tokens survive a reload: otherwise each shield would verify all its callers again at the same moment.

Reports are checked by each tier that takes them: the file must list that edge in that site, and the caller must be of
that site or a shield. A relay speaks for its neighbours, and at first for its whole site, so one edge could make up a quorum, or
free places for a thousand others. Now it speaks for those within 35 places of it in the site's list. Its exact cell would be
tighter, but nodes whose lists differ by one edge can split a site differently, and would drop honest reports. In a site of up to
about 200 edges that is still a quorum.

Free places count only for listed edges, and for no more than an empty edge reports. Before, one edge could claim four
billion and draw nearly every newcomer, or fill its site's table with invented edges. It can still claim 100,000 for itself and each
neighbour, which draws most newcomers who have no home site when the other edges have limits. A bound by the listed `max_viewers` is not built.

## Certificates

A certificate alone reads the control port, and lets its holder answer for a host's name. Accepting only the listed
names fails when a stolen host is rebuilt under its old name. So the file lists revoked serial numbers, and `export`
finds them by itself: they are in the folders of hosts that have no node. Four things were easy to miss:

- A list of fingerprints would not do. Anybody can negate an ECDSA signature, which gives a valid certificate with
  another fingerprint.
- The HTTPS certificate that `init` makes has the same authority and may be a client's, so it is revoked too.
- A resumed session shows no certificate, so ports between nodes give no tickets.
- A caller's pool may hold connections to the thief under an address that is still listed. They are retired when the
  key at that address changes.

## The operator's folder

The admin key and the authority are on no host, and whoever has them has every other secret too. A rotation in steps would
leave the thief in command between the steps, and need two authorities at once in every TLS context. `rotate everything`
replaces all secrets of a stopped cluster instead. A new cluster, the earlier advice, lost the settings and the stored segments.

## The upgrade

919eca0 refuses a file with unknown keys, so keys come after the restart. One step cannot work: a node that has dropped
the shared token would refuse one that has not reloaded yet. Two are enough, because in between a node shows both
credentials, in separate headers, and accepts either.

## Figures

On loopback, on a busy machine, with a segment every 0.5 s. A wait runs from the start of the upload to the viewer's
last byte, and about 360 ms of it is the usual delay before a segment is listed.

| Case | Slowest segment at any viewer |
|---|---|
| An edge removed by hand under mutual TLS. It was not ready 1.4 to 1.5 s after the reload | 445 to 504 ms |
| Three shared secrets rotated | 436 to 460 ms |
| The program of 919eca0 upgraded, on one machine; on nine hosts | 550 ms; 560 ms |

## A file of 20,000 edges

Keys made the file 4.2 MB. An edge's start, three runs each:

| | Processor time | Peak memory |
|---|---|---|
| 919eca0, without keys | 230 to 330 ms | 67 MB |
| With keys, parsed whole | 349 to 547 ms | 89 MB |
| `[[node]]` tables parsed 16 KiB at a time | 233 to 326 ms | 30 MB |

A third of what remains is the TOML library. A reader of our own for those tables was not tried.

A reload parsed on the loop, which stopped it for 175 to 305 ms, on all origins or all shields at once. On another
thread the longest pause is 18 to 46 ms. At this size that thread's arena keeps 9 MB on a shield or an edge.

A copy of the file for each of 20,000 hosts would take about 100 GB, so beyond 256 MiB the copies are hard links.
`init` for that many hosts took 195 s, of which 77 s on the processor.
