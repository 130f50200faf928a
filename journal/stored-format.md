# The stored format, and one migration

## The problem

The codec numbered a struct's fields by their order, and a snapshot was the in-memory timeline, encoded. Removing a dead field would have renumbered the rest, so
nothing was ever removed: one struct had a field called `unused`. Rolling upgrades added to that. Every edge had to write the same text as an older one, so each fix to
playlists became a new format, chosen for each event. By 0.2.0 there were four formats and 18 predicates, two kinds of node credential and three of session token.
A new ingest engine, a model of the media, and ceilings outside the events were all about to change what is stored.

The old formats also hid a bug. The caches' test broadcast opened its event with the default policy, which meant format 1. Once that was gone,
`WhatIsAboveTheCeilingComesLast` failed: in formats 3 and 4, a variant above the ceiling was fetched first if it was published first.

## Tags

| Option | Why not, or why |
|---|---|
| `.proto` files and generated classes | A second set of types beside the immutable, shared timeline, and a copy between the two at every snapshot. Not built |
| A list of numbers, in the order of the fields | Reordering two fields would still swap them on disk. Not built |
| A tag and a member pointer for each field | Chosen. Boost.PFR counts the fields, so a forgotten one does not compile |

A tagged struct may hold only tagged structs, so tagging the journal's records forces all that is below them. The check paid at once: the script that wrote the
first tags dropped both fields called `by_operator`, and the compiler refused. Messages between nodes got their tags later, with [levels](levels.md).
`tests/data/stored-format.txt` lists every tag and type, so a change to the format shows in a diff. Enum values are pinned by hand.

## What to convert

Each origin converts its own folder, with no network. It replays the old journal with a frozen copy of the old structs and rules (`src/migration/v2`), and converts only
the resulting state. Converting entries too would double what each later change must keep up, and an entry of format 1 does not give the same state under today's rules.

Position, hash chain, terms and ballots are copied as they are. The chain then names bytes that no longer exist, but it only has to be equal on all three.
The conversion reads no clock, setting or object, so equal positions give equal ledgers. An origin that is behind copies a snapshot, as after any long absence.

## The accepted entry

Origins store the fact that an entry is committed up to a second late. So a cluster that is stopped under a stream usually has an entry that is
acknowledged to the packager, committed in one folder, and only accepted in another.

| Option | Why not, or why |
|---|---|
| Drop it | Loses an acknowledged segment when no folder has it as committed |
| Take it as committed | Forks if the other two chose another entry for that position |
| Convert its changes | Its checksum would differ from the chain of the origin that had committed it, and today's rules may give another state |
| Make it carry the whole next snapshot | Right, but a proposal as large as the journal |
| The same, compressed with the last snapshot as zstd's dictionary | Chosen: `origin::LedgerPatch`. It knows nothing of the structs, so it needs no upkeep |

The first four were reasoned away, not built. A test cuts each of three real journals after every frame, converts each prefix, applies its patch, and demands one ledger for each position.

## Ingest's notes

The simple way was to keep only the orders, and take every live encoder for a new one. That loses init segments and keys, which ffmpeg sends once, so an fMP4 channel would
stay off the air until its encoder restarted. Runs, playlists, names and waiting files are therefore converted. Three things did not map:

- The walker reads a track's place from its newest slot, and old slots had no start time. They get that of the old engine's rows.
- The old notes kept 30 bits of a sender's address checksum, so a converted run has all four candidates. The first releases kept none, and their packagers got 409, as second
  encoders. Such a run now takes the address of its next playlist. That is the only thing that ingest does for converted data.
- Old uploads were not parsed. A converted fMP4 run has no timestamps or codecs until its encoder sends another init segment, and is placed by dates and numbers meanwhile.

Formats 1 and 2 kept discontinuities, date ranges and lowering for the whole event, by number. They move into the slots and tracks.

## What was measured

All on two cores of a machine with a load of 70 to 90 on its 32, so the times are upper bounds.

| Check | Result |
|---|---|
| Three folders of 0.2.0, stopped at entries 209, 321 and 322 | All 25 playlists are the same, byte for byte. They converge, also if the leader's disk is lost |
| A simulated evening of seven channels, upgraded before each of 297 steps in turn, and before 60 of them in each of formats 1 to 3 | No upload was refused. All listed what 0.2.0 lists with no upgrade, but that a change of source came up to two segments later, and a takeover could skip the backup's first segment |
| The same evening on the new program alone, restarted before each of 37 steps around the switch | The same differences, so they are the new engine's and the pause's |
| A running 0.2.0 with six real ffmpeg, stopped for 5 s | Playlists 0.6 s after the start. All 14 began with their old text, and went on with no discontinuity. All 285 files had the right bytes. The backup then took over |
| Ten channels of six renditions and eight hours: 864,000 slots, a journal of 139 MB, three origins at once | Converted in 31 s, and the accepted entry committed after 41 s. Each origin's peak memory was 1.8 GB |

The peak is 13 times the journal, as the old state, the new one, the next one and the check's copy are alive together. It was left so, as the step runs once.
ffmpeg, which does not retry, put the media of the outage into one segment of 8 s. Under `tidewave push` every segment kept its length.
