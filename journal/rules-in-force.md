# Who says which rules are in force

Testers of 0.5.0 found about thirty ways in which an old key, certificate or rule came back, mostly while the command exited with 0. They had three causes, each with a section here.

## A node that cannot take an edition

An edition was all or nothing, and most of it can fail: a file that it names may be missing, or the disk may be full or hang. The node then went on by its old rules.

| Option | Outcome |
|---|---|
| Be unready | Viewers who call the edge directly are still served, and one missing file stops every channel |
| Close the channels whose rules differ | This was the first plan. But a rotation of keys changes every channel's rules, so half a second of a slow disk would give every viewer 503 |
| **Take the rules and keys from the edition in memory** | Chosen. They name no file, so it cannot fail, and nothing has to be compared. Only what cannot be obeyed is closed |

An edge first gives the whole edition 500 ms, as `countries` and its database usually come together. The rules are parsed on another thread than the one that writes, which a disk may block.
On one machine the operator's folder may be ahead of the log, so there the rules are taken only once the node has refused that very file.

An origin has a second gap: it checks a request, and may submit it much later, as after a cut. Waiting for the edition at a start closes only one case of that.
So a fact names its edition, as it already named the version of the stored settings, and the leader compares. That is a field of a message, and needs no level.

## What may not come back

Every edition was made from an operator's folder, and guards in the commands tried to tell whether that folder was out of date. Each guard knew only some keys, and some commands had none.

| Option | Outcome |
|---|---|
| Count every change of a key, as `key-rotations` does | A count cannot tell which key, and keys that are written by hand pass through no command. Two folders can also reach the same count |
| Carry the withdrawn keys in each edition | It needs no level. But an export is made with no origin at hand, and would drop the list |
| **Keep their checksums in the log** | Chosen. The origin that proposes an edition works out what it withdraws, so applying the entry derives nothing. It needs level 3 |

Origins cannot read the shared keys, so an edition lists their checksums. The list travels among the parcels, as a new field would break the signature for 0.5.0.

Refusing every withdrawn key for good was the first plan. But a mistyped checksum could then not be put right without giving the encoder a new key in mid-match.
So keys that are written by hand can come back by `--overwrite`, though only in the folder that applied last, where that option had no other use. Keys that commands make never can.

## Who judges a file

`check`, `apply`, the API and each node checked different parts, and none compared a file with the channels, blackouts and stored settings in the log. Now one function does, and the origin calls it for every edition, so that no command can forget to.
It refuses only faults that are new. Otherwise a blackout at an edge with no database would hold up the withdrawal of a stolen key.

Judging in the leader's `decide` would close the race with a blackout that is ordered in the same moment. It was rejected, as parsing a large file there would pause every channel.
