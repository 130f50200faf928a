# A rehearsal blamed a site for another site's crowd

**Found by:** a developer (a model), in runs of the project's own tests and tools.

**How it showed.** The small `night` missed "Viewers admitted" in every run, at 94 to 96%, although no regular viewer arrived while anybody was refused.

**Cause.** A crowd excuses refusals only in its own site. The audience counted an arrival where it began, but a refusal at the edge that gave it. So members
of the crowd who were redirected to the other site, and found that full by then, counted as that site's own. The reverse was excused: a regular viewer who
was sent into the crowd's site and refused there.

**Fix.** A viewer who is turned away counts where it arrived.

**Test.** `Play.IsCountedAsTurnedAwayWhereItArrivedWhoeverRefusesIt`.

**Cost.** None.
