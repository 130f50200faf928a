# An edge with a full disk kept its old rules, and restarts held viewers up

**Found by** an independent tester (a model), on fleets of 12 to 15 nodes under mutual TLS, each in a network namespace of its own, with the unit's capabilities.
Viewers played over TLS while settings, keys, certificates and releases changed, and while nodes were killed, paused, cut off, slowed, emptied or given old disks.

## An edge that could not write its folder served a paid channel to anyone

**How it showed.** A channel became paid while an edge was down, so `apply` exited with 0. The edge came back with a read-only folder, was ready, and admitted viewers with no token until the folder was mended.

**Cause.** A node took an edition only by writing it and reading it back.

| Option | Why not, or why |
|---|---|
| An edge that lacks an edition stops serving | One file that all edges refuse, sent with `--partly`, would stop the stream |
| Hold keys and certificates in memory too | Every reader of a secret takes a path. It was too wide a change for the time left |
| Parse the edition's `cluster.toml` unwritten, and go on reporting the edition as missing | Chosen. The test is `Following.ANodeThatCannotWriteAnEditionObeysItsSettingsAndSaysThatItLacksIt` |

Such a node still has its old keys and certificate, and one that refuses the file keeps its old rules. See `lacks-the-edition` below.

## A joined edge left its viewers waiting for a silent shield

**How it showed.** `tidewave restart` keeps an edge's ports open, and a joined edge answers on them only once it has joined again. It asked one shield at a time.
One that was silent cost 12 s, and each one that `--join` still named after its removal cost up to 1 s. Viewers' requests timed out meanwhile.

| Seconds from the stop to the start, in four restarts each; three of five known shields were gone | Before | After |
|---|---|---|
| No other fault | 0.1, 1.2, 1.4, 2.2 | 0.3, 0.3, 0.1, 0.1 |
| A fourth is paused | 0.1, 0.1, 1.9, 0.1 | 0.3, 0.3, 0.3, 0.4 |
| A fourth is cut off | 2.4, 1.5, 0.6, 14.8 | 0.5, 0.5, 0.5, 0.1 |

| Option | Why not, or why |
|---|---|
| A short timeout for each shield | Distant shields, or shields that wait for an origin, would all be given up before they answer |
| Ask several shields at every join | Thousands of new edges at once would each call every shield |
| Start on the last welcome, and join later | The edge would have to store its membership, and could serve after its eviction |
| In a restart, ask another shield every 200 ms, or as soon as one of those fails, and keep the earlier calls | Chosen. Only one edge of each site restarts at a time |

**Tests.** `Joining.ARestartingEdgeIsNotHeldUpByShieldsThatHangOrAreGone`, and "a joined edge that restarts does not hold viewers up" in `joining-edges.test.mjs`.
The second failed in two of three runs without the fix, as the first shield is chosen at random.

## So did an edge whose broker was paused

The new process waited 5 s for [the broker](../direct-broker.md), with the ports open. In a restart it now waits 1 s, and then uses the kernel's TCP. The test is in `direct-faults.test.mjs`.

## An autoscaler could keep a restart from finishing

A joined edge that left between the start of `restart` and its own turn ended the command, before the origins, and a second run began again with the first shield.
A site of 500 edges takes over 15 minutes, so a fleet that shrinks might never get through. Each round now passes over joined edges that have gone.
A listed node that goes down still stops it, as the new program may be the cause.

## Smaller finds

- A `cache_dir` that could not be opened was applied, and `status` showed nothing. It now names those nodes. A first version also reported failed deletions, but that warning came and went with each retry.
- `rotate` told the operator to copy the folders of nodes that were down, though `apply` gives them the keys.

## Still open

`lacks-the-edition` was [fixed in 0.6.0](served-by-old-rules.md).

**`away-while-all-shields-change`.** An edge or router was away while both shields were rekeyed. It signs its calls for the shields' old keys, so it got 401 and stayed unready. An edge closes its port.
`status` advises `apply`, which cannot reach it. Joined edges, and enrolled hosts that started with their token, caught up. Rekeyed shields are [mended in 0.6.0](away-while-shields-were-rekeyed.md), and removed ones are still open.

If an origin fails while `restart` has another down, two are out, and the stream pauses. That stalled 19 viewers once, for a pause of 10 s that began 27 ms after the order. The manual now says so.

## What held

Two runs of about 20 minutes each began on 35fdfe4d, went between releases, and finished the upgrade. The second had the fixes. Together they had 250 runs of `apply`, 47 of `certificate set`, 59 of `restart`, and about 350 faults.
Among 3,300 sessions, no playlist went back, no byte was wrong, and no playing viewer got an error status. Probes of each edge and router, about three a second, found no old rule, certificate or retired key.

- Each run had 18 stalls, all within the same 2 s. The two fleets shared only their cores, and the viewers' own processes were then stopped for up to 1.7 s, so the machine is the likely cause.
- Newcomers who were sent to a joined edge within 0.6 s of its death failed to start.
- Chromium failed to start while the first router was down. It had tried only the first of the name's two lines in `/etc/hosts`, and started while the second was down.

| Slow shields, with one rendition and six edges; 12 to 16 segments for each fault | Most origin fetches in one segment's 2 s | Slowest segment |
|---|---|---|
| 12 shields in three regions; one or two stopped, stuttering, starved, narrow or lossy | 2 | 0.94 s |
| The same with one such shield, and a stuttering origin | 2 | 0.77 s |
| 5 shields and no regions; one such shield, with or without a stuttering origin | 2 | 0.55 s |
| The same with two such shields | 3 | 1.5 s |

Those regions had no distance between them, as the kernel had no `netem`.

TLS was tried on both transports with OpenSSL, GnuTLS, curl, Node and Chromium: each cipher, RSA beside ECDSA, TLS 1.2, HelloRetryRequest, key updates, padded and small records, and resumption at another edge.
Under the socket filter, downloads of 4 MB were whole with small and closed windows, half-closed connections and 2% loss. They were no slower than on an edge without it, within the noise of a busy machine.

**Wrong guesses.** Pauses of 0.2 to 0.6 s looked like lost acknowledgements, but came before the first byte, and also without the filter.
Four stalls at hung edges were the test player's: Node's socket timeout can fire only after twice its time during a TLS handshake. With a timer of its own, the same faults stalled nobody.
