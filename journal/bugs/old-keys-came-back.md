# Commands brought old keys, certificates and files back

**Found by:** four independent testers (models), and a review of the code. In each case the command exited with 0.

| How it showed | Cause | Fix |
|---|---|---|
| `apply --undo` revived a channel's withdrawn ingest key | It had its own, short list of what a key is | One list, in `config/keys.h` |
| After a change of a networks file, `--undo` took back the change before, and a paid channel was free | The log kept the last text that differed, however long ago | An edition that changes only other files leaves nothing to undo |
| `--overwrite` in a second folder revived a retired ingest token, and shut out the one in use | Its rotation was not counted, and the checksums were rewritten from `secrets/` after all checks | It is counted. A folder that did not apply last may change no token without one. The origins refuse a withdrawn key |
| A fleet's first `apply`, from an old folder, undid a rotation and a paywall | With no edition in the log nothing was checked | The file and the count of rotations that the origin runs on stand in for one |
| `--overwrite`, or a plain `apply` with a node that had no key yet, put a replaced certificate back | `--diff` showed no certificate, and a failure to compare counted as "the same" | The folder's files are compared with the edition's. `--overwrite` takes the certificate that is in force |
| `reload`, `restart` or `invite` in a second folder gave joined edges that certificate | They sent the folder's files unchecked | They send nothing from a folder that lacks the secrets in force |
| The daily renewal put an unapplied networks file in force, or failed on an empty one | Only the text came from the log | Networks and shared keys come from there too |
| A restore of a backup from before `upgrade --finish` lowered the level | The later edition was kept, but not the later level | Both are, with the withdrawn keys |
| A host's older token deleted the key of its newer node | The folder remembered only one token, so two were each new in turn | It remembers all, and a token only adds to `node.keys` |

[The decision](../rules-in-force.md#what-may-not-come-back) has the options.

**Cost.** An origin parses the new file and the last one, off its loop, to judge an edition. Every node keeps 12 bytes for each withdrawn key, and at most 240 KB. To use a channel's earlier key again takes `--overwrite`.

**Tests.** `tests/end_to_end/no-way-back.test.mjs`, `Judging.*` and `RulesAtARestore.TheLaterLevelStaysAndSoDoWithdrawnKeys`. `tests/long/operators-at-random.test.mjs` draws two operators' commands under faults.

**Left.** An old export that is copied to a host by hand counts there at its next start or SIGHUP, until the next `apply`. The origins refuse to spread it, and `reload` refuses it.

`restored-certificate-of-joined-edges` is open. After `restore --undo-rules` the shields put the last edition back, but only the operator can encrypt a certificate for an invitation. A shield could refuse joins until then, as it does after a rotation, if invitations named their certificate. That was not built, and `status` warns.
