# Splitting the live window from the archive

## The problem

Every node held every slot of every channel. A four-hour window keeps eight hours, which cost each edge 18 MB a channel: 203 MB with ten, and a snapshot of 90 MB. Every 10 s the cache walked all of them on a loop that
serves viewers, for 53 ms with ten channels. `retention` stopped at a day for the same reason. An edge that served one channel paid for all.

## The design

**Pages.** The leader cuts the slots that no live playlist needs, less a minute for ingest, at the ends of their 32-slot blocks. It stores them like a segment, on two disks, and then commits a `Seal`, which replaces
them by a `PageRef`. A seal must begin where each track begins, so one that comes twice or late changes nothing. Once an event has 72 references of one level, the oldest eight go into a page of the next.
Fourteen days then take four levels and about 230 references.

**Excerpts.** To read old slots, a cache joins pages back into an ordinary `Event`, sharing their blocks. The playlist writer, lowering, gaps and `locate()` do not know that pages exist. So promise 3 across a seal is one
property: the text from an excerpt equals the text from the same event unsealed. That test passed at its first run, which we put down to this choice.

| Option | Why not |
|---|---|
| Pages of playlist text | The text depends on the site's ceilings and on the player, and DASH will need the slots too |
| A page for each track | Six times the files and seals, and a lowered playlist needs its other tracks anyway |
| A flat list of references | 19,000 for each channel at 14 days, or 6 MB, on every edge |
| Every node seals by itself, since the result is deterministic | Nothing would say when two disks have the page, and hashing would move into `apply()` on every edge |
| Edges subscribe to channels | It leaves the origins' snapshots as they were, and a site's first viewer waits for a whole window |

These were reasoned, and not built.

**Expiry** drops whole pages, from the references alone. That keeps a segment up to three minutes longer by default, and up to an eighth longer above the leaves. A track that has stopped for good does not hold pages back, or it would
keep all the others' segments for ever. So a rewind playlist can lose its head without gaining an entry, and its version has the oldest number in it, which the read barrier then orders.

**Init segments and keys** have no number in their names. Each reference lists 32 bits of theirs, so an unknown name costs no fetch. Above 256 it lists none, and the search goes down a level. A key for every segment would otherwise
have made the state grow with the archive again.

**The origins' deletion** needs every page's contents. Each origin derives a new page's from the state before the seal, and reads the others once after a start. Until all are read it deletes nothing. A page that all three have lacked for
five minutes counts as empty, or one lost file would fill the disks. With the walk through the pages taken out, the simulator finds a lost segment within 60 seeds.

**Keepers prefetch pages,** as they do segments. At first they fetched them on demand, which made an old segment that a shield held depend on the origins again. One of 300 simulated matches showed it, with a viewer who waited for over 2 s.

**Caches forget** by keeping their objects in order of event and position, so a sweep costs a step for each event.

**Released folders** need no step of their own: they open unsealed, and the leader seals the backlog in pages of 256 slots.

## Playing by time

The range stands in the media playlist's name, and not in the token: any session could already reach every retained event, and so all who start at the kick-off share one text.

Dates can jump either way. A range begins with the first slot that overlaps it, and ends with the first after that which reaches its end, so later slots never change either. Only slots that the live playlist has listed count.
A slot that lies wholly beyond the end closes the range without being in it. Had it counted before its release, one version would have had two texts, and an end marker could have vanished on another edge.

A range that is over when its session begins ignores ceilings. Otherwise next week's replay, and `tidewave save`, would show the minutes in which that site's link was full.

`EXT-X-START:TIME-OFFSET=0` worked in hls.js, and Shaka Player began 20 s late, at the live edge: it tests the offset for truth. It is now 0.001. And it is the master's last tag, as ffmpeg 9 refuses a master that has it before a variant.

ffmpeg 9 still stopped with "Invalid data" when a start-over reached live, and we wrongly wrote that the tag was not the cause. Its debug log shows it fetching the master a second time, as a fifth media playlist.
A proxy that took the tag out of the master alone let it play on, and one that took it out of the media playlists did not. So ffmpeg's masters have none, nor a packager's own.

## Delta updates

One ad break made a delta send 117 of 120 entries, because Shaka Player does not count skipped discontinuities. No one text suits all. If `DISCONTINUITY-SEQUENCE` counts the skipped ones, Shaka Player and hls.js are right, but that is not
what the specification means by it, and ExoPlayer adds the skipped ones itself. So long playlists take that form only for sessions that began in a web page. They now send 6 of 120. Live playlists are short, and stay as they were, for all.

## I-frame playlists

| Option | Why, or why not |
|---|---|
| Pass the packager's through | A second kind of feed in ingest, with byte ranges into files that it binds elsewhere. The playlist can come after the segment is listed, and ffmpeg's ladder has none |
| The edge cuts the frame out on request | Nothing to store, but a second URL for each segment, with no checksum of its own, and `save` and other CDNs would hold the bytes twice |
| **Note where the first key frame ends, at the upload** | One number in `Object`, which ingest already carries from the gateway to the slot. The playlist is the ordinary one with a `BYTERANGE` on each entry |

Only the last was built. Its ranges end on the same byte as Shaka Packager's own, in fMP4 and MPEG-TS. That comparison caught a wrong guess: Shaka Packager sets no `random_access_indicator`, so we look for parameter sets.
The cost is one picture for each segment, where a packager lists every key frame. Only the lowest variant is offered, as a cache fetches and checks a whole segment for each frame.

## Figures

[The manual](../docs/reference/replay.md#measured) has them. An edge with 256 live channels, sixteen of them four hours long, started with 44 MB and levelled off at 82.

## Left open

- An origin still has an index entry for each file, in one folder, and [lists and checks them all after a start](origin-storage.md#large-folders).
- Each retained event keeps its last live window and up to 230 references in the state: 35 to 100 KB, by the structs' sizes. Thousands of events would add up.
- A range that lies wholly in an encoder's downtime gets a master, whose playlists are then 404.
- A delta update joins all the pages of its range, for their date ranges.
- Thumbnail images. They would be one more kind of track in ingest, and our tests have no packager that writes them.

## Restoring a backup with holes

`tidewave restore` first took any folder with a sound journal, and said nothing of missing segments. Refusing such a backup was no better: one lost file would
have kept an operator from all the rest. It now refuses, counts what is missing, pages included, and goes ahead with `--allow-missing`.
