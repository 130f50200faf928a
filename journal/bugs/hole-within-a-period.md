# Hole within a period (open)

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it shows.** A hole of about 0.2 s in the feed can leave one in a DASH period's sound, and dash.js then freezes for 20 s.

**Likely cause.** Only a jump in the lead track begins a period.

**Fix.** None was tried.

**Test.** `Mpd.HasNoHoleInAPeriodsSound`, as an expected failure. It shows the likely cause on a timeline, with no client.
