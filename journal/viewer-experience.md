# What viewers experience

**The problem.** An operator could see that nodes were well, but not whether anybody was buffering. CMCD became five counters for each edge, with no channel or ISP.

| Source | Result |
|---|---|
| CMCD alone | Players leave it off by default, and version 1 says that a buffer ran empty, not for how long. Kept as a count beside the rest. |
| The pacer's estimate of each buffer | It assumes three segments at most, which is right for ordering replies, but would report stalls of every deeper buffer. |
| **All that a session was sent, against the time since its first segment** | Chosen. It needs nothing from the player. It is only known for sessions that began at the edge and skipped no number, so the others are left out of both sides of the ratio. |

It errs low by the download's time, and high for a player that pauses. It was not compared with players' own figures.

Start-up ends when the second segment is sent. The first one's sending would leave out its download, which is most of the wait. At the very beginning of an event
this also counts the wait for a second segment to exist: a page that joined at the first showed 2 s.

**Labels.** Channel times ISP would be 8,000 series of each metric on each edge, so the two are counted side by side. Giving labels to the first ISPs seen would spend them
on the night's stray viewers, so one must have had ten viewers and a twentieth of the audience.

**Spare places** on two edges with one viewer ran from 3,667 to 13,714 within 32 s, being extrapolated from almost no processor time. As a mean of 30 s it ran from 638 to 906, in another run
on much busier cores. From a quarter full the figure is admission's own again.
