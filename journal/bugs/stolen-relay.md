# A stolen relay could give its cell a false timeline

**Found** by a design review. The timeline holds checksums, access rules and membership, so a relay could show its neighbours' viewers other video, open a paid channel, or make joined edges exit. Its victims then refused the true timeline until restarted.

**Cause.** An edge applied entries and snapshots from any neighbour.

**Fix.** A shield signs the last entry of each frame with its node key, which every edge already knows. Each entry holds the checksum of the one before, so that covers the frame.
Relays keep the signatures, and end their own frames at signed entries. An edge checks a neighbour's frame before it applies any of it.
No relay can sign a snapshot, so an edge that needs one follows the shields until it has it.

**Not chosen.** The review proposed that every edge follow the shields. That would cure false freshness too, but gives a shield 18 times the streams and an uplink 72 copies of the timeline for each cell, where it has 4.
It was not built, as `Cell.ASiteOfAHundredEdgesAsksATenthOfTheShields` and the tests against herds forbid just that.

**Tests.** `StolenRelay.*` and `SignedEntries.*`.

**Cost.** About 140 bytes in each frame with entries, one signature at a shield, and one verification at each edge that is not a relay. An edge that reaches only its neighbours can no longer start, or catch up after 90 s.

## What is left

- Marks are not signed, as they answer each edge's own probes. A stolen relay can call an old timeline fresh. The other relay's entries disprove that, unless it fails too.
- It can replay entries that shields signed before a restore, to an edge that has not passed the point at which the histories part.
- It can lower its site. Signed reports would not prevent that: a relay can also delay its cell's segments, and say that the uplink is full.
- It can overstate its own and its neighbours' room.
