# For 20 s after a raise of the ceiling, a new loss was not answered

**Found by:** the review of release 5c03064.

**How it showed.** A link halved, came back, and halved again just after its ceiling was lifted. Nearly everybody stalled, in 40 of 40 seeds of `halve-twice-link`.
A link that stayed narrow stalled in 21 of 40, from failed raises.

**Cause.** Strain after a raise undid only that rung, and then blocked any cut for 8 s.

**Fix.** Nothing tells a failed raise from a new loss, so any strain cuts to the lowest rung. The doubled wait applies to the rung that failed. An edge keeps its link's
capacity while only the ceiling stops the link from filling. A lowered edge whose segments wait a second for the pacer is strained at once: the mean cost of a viewer
took 4 s to show a raise.

**Wrong turn.** Pacing below a confirmed capacity then starved a link that had become wide again, and 31 of 100 sites stayed lowered (`link-returns`). After 20 s of
calm the pace is now at least 1.3 times the demand.

**Test.** `Governor.CutsAsFarJustAfterARaise`, and the cases `halve-twice-`, `halve-for-good-`, `halve-under-crowd` and `link-returns`.

**Cost.** A halved site delivers 48% of its bits over the next 45 s, against 57%.
