# Steering brought a CDN's viewers home in a herd

**Found by:** an independent tester (a model).

**How it showed.** An edge with `max_viewers = 100` was full, and 800 more viewers played from the overflow CDN. When 15 of its own left, it soon had 194 to 222. In the same way viewers went into another channel's reserve, and beyond a link, where some stalled.

**Cause.** Each player that asked was called home with a chance that followed the site's vacancy as a share. That suits a lost site's viewers, who are no more than its places. A CDN can have any number.

**Fix.** A player on a CDN must also get a call from a budget. The fleet has 8% of the site's free places in a second, and each edge that could be asked has an equal part of that. An edge whose part is under one call draws lots with it.

Reporting how many of a site's viewers are on the CDN would give a steadier rate, but needs a new figure in every edge's report. It was not built.

**Test.** `OtherCdn.ViewersAreSteeredBackByTheFreePlacesHoweverManyAreThere`, in which 537 were called to 85 places before.

**Cost.** Viewers stay longer on the CDN. Where only a few of the possible backups are asked, as for a channel with `max_sites`, the others' parts go unused, and the return is slower by that ratio.

**What is left.** Players at a backup site are still called by chance alone. By reading, they could overfill a site that returns one edge at a time. That was not run.
