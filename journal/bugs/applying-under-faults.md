# `apply` could cut the fleet off, bring retired keys back, or leave a folder half written

**Found by** an independent tester (a model), on nine real processes with no shared folder, before [`apply`](../applying-settings.md) was released.
The tests are in `tests/end_to_end/apply-faults.test.mjs`, unless another is named.

## A mistyped address stopped the stream for good

**How it showed.** Both shields got a wrong `host`. `apply` revoked their certificates, committed the file and exited with 0. Every edge then called the wrong addresses.
The corrected file reached no edge, as edges hear of files only from shields. Each needed a copy by hand.

**Cause.** `apply` asked who runs at the addresses of the *new* file, so a running node at a wrong address looked stopped.

**Fix.** It also asks by the file in force. It refuses to move a node that runs there, and to leave no shield that runs. `--partly` goes on, for a stolen host that still answers.

## An old folder's export brought retired keys back to every edge

**How it showed.** One operator rotated and retired the session key. A second ran `export` in a copy of the folder from before, and copied it to one shield.
Within 3 s the edges had only the retired key, so sessions would have ended and a thief's copy worked again. The first operator's `apply` was then refused.

**Cause.** Only the `apply` command compared rotations. The log, to which a shield passes exports on, compared numbers alone.

**Fix.** The log takes no edition with fewer rotations than its last. The test is `Joining.AnExportFromAFolderThatMissedARotationBringsNoKeysBack`.

## A new key beside an old certificate

**How it showed.** An edge's disk had room for the new `https.key`, but not for `https.pem`. The edge ran on, but never started again, even with room. A kill between the two files does the same.
The error said "No such file or directory", as a short write sets no `errno`.

**Cause.** The number was written last, so that a crash only meant writing everything again. But only a node that runs gets the edition again.

**Fix.** All files are written beside their places first, and then renamed. The signed edition goes first, and a node that starts finishes one whose number is missing.
`Following.AnEditionThatCannotBeWrittenWholeChangesNoFile` tests the first half.

## A host with a token could not mend its folder

**How it showed.** A joined edge with an empty `cluster.toml` ended at each start, though a shield sent it the file. So did an enrolled one that had lost `session.keys`.

**Cause.** The folder's number said that it had this edition, so nothing was written.

**Fix.** A start with `--join` drops the number of a folder that it cannot use.

## Two byte order marks

Each reading dropped one mark, so nodes had another checksum than the operator, and `apply` reported that none had the file. A reading now drops all. The test is in `src/config/config_test.cc`.

## A refused file stopped the next start

**How it showed.** After `apply --partly` with a certificate that one host lacked, its edge ran on. Once stopped, it never started again, and so never heard of the mended file.

| Option | Why not, or why |
|---|---|
| Put the old files back after a refusal | Nodes on one host share a folder, and may judge differently. A node that is down judges nothing |
| Check the file before writing it | The same, and only a start tries everything |
| Each node keeps the last `cluster.toml` that it ran on | Chosen. After a failed start it runs itself again on that, and is then like a node that has refused the file while running: `status` names it, and it tries again every 5 s |

It does not do so if the new file has removed it, or was edited on the host. Keys and certificates have no such copy, as `apply` checks those before it sends them.

## A returning router refused viewers by its old rules

**How it showed.** A router that had missed an `apply` which made a channel free answered 403 until it heard from a shield.

**Fix.** A fleet's routers now treat applied settings as they did stored ones. A denial waits for a refresh that began after the request, and one that brings an edition counts only once that is in force.
With no such refresh for a second, the check is left to the edges. Redirects in a fleet also carry a viewer's token for a channel that seems free, as the edge may know better.
**Cost:** a denial at a fleet's router waits for one refresh.

## What held

Forty viewers got each segment within 1.5 s while `apply` ran beside network cuts of an edge, an origin and each shield, a rotation, seven kills of `apply` and an origin with an empty disk. Every edge had the new rules 4 s after each cut.
A certificate that did not match its key, and a short or empty `session.keys`, were refused before anything was sent.
A fleet that the real 0.4.0 had run, with two invitations and a joined edge, opened whole, and its old tokens admitted edges after one `apply`.

## A test that failed one run in twelve

"a rekeyed origin takes up its new folder" in `keys.test.mjs` waited for the origin to be ready. But an origin stays ready for 300 ms by the heartbeats from before it was shut out, and the others wait 500 ms after a refused certificate.
If it took its new folder within those 300 ms, it was ready, then not ready for about 400 ms, and then ready. Polling its status showed that in two of eight runs. The test failed in 5 of 40 runs.
It now waits until the origin says that it has no contact, and only then copies the folder. Waiting for any 503 from `/readyz` still failed once in 174 runs, probably as an origin is also unready for a moment when it loses one peer. That run was not traced.
In 235 more runs with that looser wait, on 35fdfe4d and with `/readyz` polled every 5 ms, none failed, and the first 503 always said "no contact". So the guess is unconfirmed.
The wait that is in use passed 60 more runs of 60, three at a time on three busy cores.
