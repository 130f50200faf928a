# One timeline for all channels, holding decisions

## Problem

Edges must write identical playlists, check bytes against the origins' word, and learn of a change on any of 51
channels within a 50 ms refresh. That needs a replicated record. The open questions were how many logs, what goes in
them, and how a busy edge shares the result between its cores. The options in this file were reasoned, not built: each
alternative failed on an argument before it came to a measurement.

## One log, or one per channel

| | A log per channel | One log (chosen) |
|---|---|---|
| A refresh's question and floor | A vector of 51 positions, 80,000 times a second over the fleet | One integer |
| Site-wide lowering | 51 commits that can land apart | One entry |
| Elections after an origin dies | 51 | 1 |
| A busy channel delays another | No | By at most one batch |
| An edge's memory | Only watched channels, at the price of a cold first request | All channels |

One log has a catch. With 51 channels its position changes all the time, so a rule that compared *positions* would hold
every playlist request. The edge therefore compares a per-playlist version (the next number and the end marker), and
`timeline_test.cc` has a property test that equal versions give equal text.

## Decisions, or inputs

The log could hold what packagers sent, with each node running the numbering rules. That is the usual state machine,
and it would make ingest's many heuristics part of the stored format: an upgrade that changed one would fork the
cluster in the middle of a rolling restart. It would also send ingest paths to edges in other people's racks. So the
proposer decides, and the log holds only the outcome. `timeline/edit.cc` checks every outcome against the few rules that
promise 3 rests on, so a bug in ingest becomes a refused entry and not a changed playlist.

## Time

Expiry may not depend on wall clocks, and an origin's monotonic clock dies with its process. Each entry carries a
*stream clock*: the last entry's, plus what the proposer has itself seen pass since. An outage makes it run slow, so
segments stay longer. We first overlooked that a proposer's own clock may be slewed fast; retention now has a tenth added.

The rewind playlist lists 600 s, and RFC 8216 keeps a segment for the longest playlist's length *after* it leaves.
So the default keeps about 1,215 s, not 600. Setting `rewind_window` to 0 brings it to about 670 s.

## A lost segment

Renditions must stay aligned, and a reply may not wait for another rendition, so one track may have listed number n
before another is known to have lost it.

| Option | Why not |
|---|---|
| Leave it out of that track, with a discontinuity | Numbers and discontinuity counts drift apart for good, and lowering needs them aligned |
| List a number only when every track has it, and drop the row otherwise | Segments acknowledged as published would never be listed, and each waits for the slowest upload |
| `EXT-X-GAP` | Chromium's own player dies on it |
| **List a sibling's segment** | Chosen. It is the lowering mechanism again. The gap remains only where no sibling exists |

## Sharing between cores

`State` is an immutable value whose successors share all that did not change, in blocks of 32 slots. An edge keeps the
last few hundred milliseconds of states for its two rules, and hands a new one to each loop by copying one pointer.
The alternative was one mutable state with each slot stamped by position and read "as of". It copies less, but needs a
lock or a copy per loop, and every reader must remember to filter.

## The wire format, and a wrong guess

We began with MessagePack and found at the first build that Debian's headers depend on Boost 1.74, which conflicts with
the 1.81 that Beast needs. cereal allocates whatever length the input claims, and has no way to add a field. Generated
Protocol Buffers classes would have doubled every domain type. `base/codec.h` uses protozero for the wire format and
Boost.PFR to number a plain struct's fields, so one definition serves the code, the network and the disk.
