# Backlog has one time (open)

**Found by** an independent tester (a model) of the clients, on the real programs.

**How it shows.** Without dates, an outage's backlog all gets the time at which it came. A clip of that time is then short, long or 404, and `tidewave save` can still exit with 0.

**Likely cause.** Undated times are those of publication, though push sends each upload's age.

**Fix.** None was tried.

**Test.** `Mpd.AnUndatedBacklogKeepsItsTimes`, as an expected failure. It shows the likely cause on a timeline, with no client.
