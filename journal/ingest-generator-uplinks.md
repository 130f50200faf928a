# Narrow uplinks, other ladders and rare cues in the generator

Testers (models) found losses on real encoders that the random broadcasts had missed. No sender there kept a backlog, a late segment was never owed, and every run had the same renditions and clock.

| Setting | What it plays | What the judge now asks | Found in its first 400 seeds |
|---|---|---|---|
| `uplink` | Push's link is cut for up to 15 s at a time, and then carries twice real time. The main is preferred, and the backup's clock may be off | With no backup, every segment is owed, however late. A takeover is judged by when its segment was made | [Long segments were lost](bugs/outage-between-renditions.md), and [a backlog went on air](bugs/backlog-goes-on-air.md) |
| `ladders` | Runs that lack the top variant | No gap where the first variant has media | At a switch, a dropped variant got a gap just before its stand-in came (357). It now waits for that |
| `rare_cues` | Subtitles that pause for up to 50 s | Nothing new | A late segment that overlapped its gaps shifted the rest by 2.4 s (112). It is now refused |

`rare_cues` at first had no short windows, as a backlog slid out of them unseen. [It has them now](restored-generator-tests.md).

**Left.** Of 400 seeds of `uplink`, 106 loses a backup's first audio at a takeover, 166 has stand-ins after a long wait, and three have a needless discontinuity. Two of `ladders` leave a variant out of step.
`ladders` was at first played only with a new number for each start. Without one, 3 of 10 seeds had gaps in the dropped variant or a false end, which were not traced. [It is now played in every form](restored-generator-tests.md).
Holes in the feed are not generated: `Outages.*` has one by hand.

**Also changed.** A joining variant now takes its number from its ladder before any track that is cut like it. `numbered/storm` 33 then no longer has two times under one number, though it stays out of step.
