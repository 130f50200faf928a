# Restarted edges each pulled their own snapshots over the uplink

**Found by** an independent tester (a model) of the core.

**How it showed.** With a million revocations and an uplink of 100 Mbit/s, nine of twelve edges restarted. Eight were unready for 13 to 19 s, over 200 MB crossed the uplink, and a sound edge's viewer was lowered.

**Cause.** Since [relays are no longer trusted](stolen-relay.md), each edge took its snapshot from a shield. On the full link each download seemed slow, so each edge began a second.

**Fix.** Shields sign large snapshots, and a relay passes one download on to all neighbours that ask meanwhile. An edge still asks a shield first, which sends a small snapshot at once, and otherwise its size, history and oldest usable position.
So a stolen relay cannot begin a catch-up, fill an edge's memory, or give it a forged, old or other history's snapshot. An edge passes over a relay that fails, and in the end asks the shields.

| Not chosen | Why, by reasoning |
|---|---|
| No second download | It only halves the load, and one slow shield would hold an edge up. The relay still hedges, so a cell can pull two copies |
| The relay's own state, checked against a shield's checksum | Both would have to encode the same position, and keep only the last 32 |
| Small snapshots through the relay too | A faulty relay would delay every start, to save next to nothing |

**Cost.** A large snapshot takes one more round trip, a copy within the site, and a SHA-256 at the shield and the edge. A relay that hangs costs 2 s. One that answers probes but withholds it costs 4 s, and 1 s more for each MB.

**Tests.** `SharedSnapshots.*`. Without the fix all fail, but for the one about a relay that withholds. On real processes, in one run, the edges were ready within 3 s, 29 MB crossed the uplink, and nobody was lowered.
