# Storage at the origins

## The problem

An origin must sync segments and votes quickly, survive flipped bytes in any file, free space safely, and keep
publishing while rewinds and repair read from it. `docs/reference/storage.md` has the present figures.

## Files, not a database

Reasoned only. LMDB, SQLite and RocksDB would give atomic batches, which segments do not need: each is immutable
and named by its checksum, so a torn file is simply a bad copy. With one file each, a flipped bit costs one object,
where in a database it can cost all. The ledger lives in memory, so its file needs only appends and a checksum.

The price is two syncs for each object, of the file and its folder. Refilling 94,900 small objects took 36 s on
disk and 17-19 s on tmpfs. One full-size channel takes 3.2 s, against a limit of 30, so objects are not packed.

## Repair between regions

Every benchmark had the origins side by side, where the disk sets the pace. But repair asked for 16 objects a round trip,
which at 80 ms is 200 a second: eight minutes for 51 channels. One run each:

| Repair | 3,000 small objects at 80 ms, simulated | 51 channels side by side, on disk |
|---|---|---|
| An object a request (until `99bbff4`) | 15.9 s | 14.7 s |
| **Up to 128 objects or 512 KiB a request** | 1.5 s | 13.9 s |

More single requests at once would each need a connection and its handshake. A batch is only a first try, with no hedge
or retry of its own: whatever it lacks goes the old way, which also serves a peer that does not know batches.

The next limit is the two syncs for each object. A script that wrote 7 KB files on this disk managed 5,200 a second with
eight threads, and 2,400 with 32. Writing a hundred, starting their write-back and only then syncing them gave 9,800 to 13,100.
We thought that this needed a new operation on the disk's port. It did not: see below.

## Large folders

With ten four-hour channels a restart took 9 s and its check 106 s, and 70,000 files missed the 30 s that repair may take. Four things were in the way:

- **The origin listed its folder before it joined.** Now it waits 0.1 s at most. Meanwhile a get asks the disk, and a put writes a draft and renames it, as an unlisted file may be the only good copy. Nothing is deleted, and it is not repaired.
- **The first survey rested** nine times as long as it worked, like any other, while one after a snapshot held the loop for all of its length. Both now go in steps, with equal rests.
- **The first scrub read one file at a time,** in order of checksum. It reads eight, and the live window first.
- **Repair synced each file before it wrote the next.** A batch now writes sixteen, starts their write-back, and then syncs them. Rewinds can wait behind 256 small files, and not 16. That was not measured.

`bench/archive.mjs origin` had 87,000 files of 48 bytes. All nodes shared two cores, on a machine with a load of over 100, and the programs took turns on one cluster:

| | Before | After | After, but with no early write-back |
|---|---|---|---|
| Restart: ready | 1.7, 1.5 s | 0.70, 0.77 s | |
| Restart: repaired | 37, 34 s | 12, 7.9 s | |
| Empty folder: repaired | 71 s | 22 s | 34 s |

The survey's and the scrub's shares were not measured apart, and ten channels were not run again. With real segments the bytes decide: 68 GB a channel, at `scrub_rate`.

## Compaction

| Design | Result |
|---|---|
| Encode the ledger on the loop (until `c1426e1`) | Fine at 51 channels, with a 23 MB journal. At 510, the benchmark lost a segment after 215 of 300 rounds: it came over 2.5 s after its siblings. The stall was not timed, and the machine was loaded, but this was the only long task on the loop. |
| The same, with the origins taking turns | Already in place in that run. It keeps two origins free to commit, but the packager talks to the one that stalls. |
| **A thread replays the journal file into a new one** | The 510-channel run finished. The thread shares nothing with the live ledger. It costs a second copy of the ledger [while it runs](origin-memory.md). |

Peers that are far behind now get the journal file itself, so serving them encodes nothing either. A shield's
snapshot is still encoded on the loop, and so is the checkpoint after damage.

The wrong guess was that anything costing 0.1 s every few minutes is free. The ledger grows with the work, and so
does the stall, while ingest's patience does not.

Comparing the store with the ledger had the same flaw, walking the whole ledger twice a second. It now walks it
every 4 s, and compares in slices. The busiest origin went from 0.29 to 0.17 cores at 51 channels, though the first
figure is from a disk and the second from tmpfs; on disk it is now 0.19.

## Deleting

"Unused and a minute old" is wrong. Bytes are stored before their entry commits, and with two origins down a
half-accepted entry can wait for any length of time. Using the stream clock instead fails when the deleting origin
catches up in a jump. So an origin commits an empty submission first. Whatever was proposed before that barrier is
settled, and the gateway never submits bytes that it stored more than 30 s ago. In a steady stream one barrier
lasts for the whole retention.

## A full disk

One full disk needs no handling, as two others commit. But all three hold the same bytes and fill together, and
then nobody could record the expiry or take-down that frees them. Segments therefore leave a reserve. On a 60 MB
tmpfs, uploads were refused at 54 MB, a take-down committed, and 75 s later the space was free and uploads worked.

## Rewinds against publishing

The loop checks each read's SHA-256, and disk threads deliver faster than it hashes. With 256 connections reading
full-size segments at 820-850 MB/s from the origin that takes the uploads (two runs each, 48 segments a run):

| Reads | A segment and its playlist, median | Worst | Campaigns |
|---|---|---|---|
| None | 30, 64 ms | 61, 102 ms | 2, 3 (at formation) |
| All at once, as live reads are | 353, 579 ms | 673, 818 ms | 4, 5 |
| **Four at a time, as rewinds are** | 79, 85 ms | 576, 589 ms | 2, 3 |

Throughput is the same. The worst case was not explained; the flood's opening burst is the suspect.

## Still slow

With 510 channels uploading at one instant, a segment takes up to 1.1 s, and the lead keeps changing hands (22 campaigns
in the run, and 12 in an earlier one on more cores, before calls under way counted as slow). Every cost is about ten times that of 51 channels, and one loop carries it all.

The lead does not flap under the uploads alone. With a 40 s window, 510 channels gave 2 campaigns, and 3 before calls under
way counted. With the full window, 51 channels gave 3 and 2 (one run each, those of the start included). So we suspect
the pauses that a ledger of a million objects causes, but have not timed them.
