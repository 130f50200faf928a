# Keeping each site's ceilings and release outside the events

**Problem.** Lowering 100 sites beside 250 channels froze publishing for 5 s, just when links were full. Every event held a map from each lowered site to its steps, and each change of a ceiling copied
all events on every node. That is sites² × channels. Each release likewise copied its list of held sites into every event.

| Option | Verdict |
|---|---|
| Batch the sites into one change | Not built. It leaves sites × channels in time and memory, and each new segment still copies its event's map |
| Give every event a pointer to one shared table of sites | Not built. No caller would change, but each change would still copy every event, and snapshots would have to cut and mend the pointers |
| A history for each site and one for each event, combined when a playlist is written | **Chosen** |

A site's history says which ceiling was decided at which position, and how far the site was released then. An event's says which tracks could be spliced from which position on. The slot's position looks up both.

**Why the release had to move too.** A falling ceiling reaches back to the last release, and that was kept by event. But an event's release differs from the common one only where its own master or end released everything.
So the event keeps just those positions. A step that came after one of them does not reach the slots before it.

**Gain.** Processor time in ms to apply the entries, with six renditions: the range of three alternated runs on a busy machine. A round is one segment in every track, with the sites lowered.

| Sites × channels | | Lower all | A round | A release that holds all | Snapshot, KB |
|---|---|---|---|---|---|
| 100 × 250 | 0.2.0 | 631 to 1,088 | 61 to 118 | 34 to 60 | 1,882 |
| | Now | 0.4 | 10 to 13 | 0.1 to 0.2 | 422 |
| 333 × 50 | 0.2.0 | 1,271 to 2,483 | 38 to 86 | 20 to 42 | 1,105 |
| | Now | 2.2 to 2.7 | 1.4 to 1.6 | 0.3 to 0.5 | 102 |
| 1,000 × 256 | Now | 16 to 19 | 11 to 16 | 0.7 to 1.7 | 486 |

I had expected to need a change that names many sites. Each change still copies the flat table of sites, but that is under 20 ms for a thousand, and changes that are submitted together already share an entry.

**Costs.** Events now note what can be spliced also while no site is lowered. A ceiling that reaches back uses what could be spliced when the slot was published, and not when the ceiling fell.
The upgrade keeps the ceilings in force but forgets lifted ones, since 0.2.0 stored their effect and not their value. It ends all sessions, so no playlist changes under a viewer.
