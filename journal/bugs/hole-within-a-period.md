# Hole within a period

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it shows.** A hole of about 0.2 s in the feed can leave one in a DASH period's sound, and dash.js then freezes for 20 s.

**Likely cause.** Only a jump in the lead track begins a period.

**Fix.** [Each segment begins where those before it end](../dash-timelines.md#no-hole-within-a-period).

**Test.** `Mpd.HasNoHoleOrOverlapInAPeriodsSound`. It shows the likely cause on a timeline, with no client.
