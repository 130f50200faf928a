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
