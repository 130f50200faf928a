# Spreading settings through the log

## The problem

An independent tester (a model) built a fleet of 13 hosts as an operator would. It took 112 copied files, and the same again after each change. A node that was down during a reload kept its old rules.

Joined edges had a second way. Shields handed out their own `cluster.toml`, and the log held only the newest file's checksum and a list of the shields that had it.
Which file was the newest had to be guessed from what shields reported. After several fixes, two bugs were still open: [one that stopped joins](bugs/staged-file-stops-joins.md), and [one that kept old rules](bugs/joined-edge-keeps-old-file.md).
A stolen shield could also give joined edges any file.

## The design

An *edition* is the file's text, the shared keys and a number, signed with the admin token. The log holds the last one. Each node checks the signature, writes the edition into its own folder and reloads.
So starting, restarting and `tidewave up` work on a folder as they always did, and a node needs nobody to start.

## Options

These were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| How does the file travel? | In the log, whole | *The command pushes it to each node:* one that is down never gets it. *A checksum in the log, and the text as a stored object:* snapshots stay small, but it needs a fetch path, garbage collection and backups of its own. A listed node is about 230 bytes, so the text of 2,000 is under 0.5 MB, and larger fleets join |
| Where does a node keep it? | In its folder's `cluster.toml` | *In memory, or in a second file:* every command that reads the folder would have to choose between two |
| Copies by hand, or `apply`? | An export is an edition too, and the higher number wins | *The log always wins:* 0.4.0's copy and reload would silently do nothing. *The folder always wins:* an old disk brings old rules back |
| How does a copied export reach the log? | A shield passes it on, signed, once the cluster has an edition or an invitation | *Only `reload` commits:* a change made while the fleet is stopped, or by SIGHUP, would miss joined edges. *Always:* a restart of one shield would spread a staged file in fleets that never asked for that |
| Two operators | The commit names the number that it replaces, and each folder remembers its own editions | *Comparing texts:* it misses another's undo, and a rotation of keys. *Merging:* it can make a file that neither meant |
| Secrets | One parcel for each set of files, with its key encrypted under each receiving node's private key, which the operator has | *A key for each role:* it would need rotating after a theft, and `rekey` already replaces a node's key. *The files for each node:* a certificate for each of 2,000 |
| A setting that needs a restart | The node keeps its old value, and takes all the rest | *Refusing the whole file, as `reload` does:* a new paywall would wait for the restart |
| Enrolling shields and routers | They stay listed, and a token holds one host's own keys | *One token for a role, with members in the log:* shields must be named in certificates that others trust. The token would hold a certificate for every shield, so one stolen shield would cost them all |

Joined edges still get their keys from their invitation, encrypted under its token. Putting those into the edition would make each `invite` a change of settings.

## What was learnt on the way

- Nodes on one host share a folder. With a parcel for each role, a shield would have written the number first, and the edge beside it would have skipped its keys. So parcels are by host, and a lock covers the write.
- Two reloads could overlap, and the slower one, with older files, finish last. They now run one at a time.
- The packaged units let only origins write to their folder.
- On one machine the nodes' file is the operator's, who may be half way through the next edit. So nodes never write there, and take it by themselves only if it is the text that was applied.

## What it costs

Every node keeps the edition and the previous text in its timeline, and every snapshot carries them. Each node compares one pointer every 50 ms.

Writing and parsing happen off the loop, so an edge has the timeline before it has the settings. At first, requests that had waited at a returning edge were then served by its old rules, and sessions with a newer key got 403.
So an edge now keeps a timeline with a new edition from its workers until the reload has ended, and checks waiting requests again. That delays playlists by the length of one reload at each `apply`. The wait ends after 1 s, so that a hung disk does not stop the stream.
