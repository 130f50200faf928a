# One client's made-up ranges kept start-over newcomers out

**Found by:** the author of [the fix that caused it](start-over-playlists.md), and confirmed by an independent tester (a model). No release had it.

**How it showed.** One address made up ranges of a two-hour event in 150 sessions. All 8 newcomers from other addresses were refused with the limit `archive`. Before that fix, all 8 had their playlists within 41 ms.

**Cause.** What is asked of a loop's writer was limited for each session, and sessions cost nothing. Yet clients take turns at the writer, so the newcomers would have been served in time.

**Fix.** Towards other clients' newcomers, the busiest client counts for at most half of the share. Towards its own it counts in full, so a crowd behind one NAT is still admitted only as far as before. All 8 then had their playlists within 53 ms.

With a half, clients that fill up one after another take at most 1.5 shares, which is three quarters of the writer. With a third for each they would take all of it.

**Tests.** `StartOverCrowd.IsNotKeptOutByOneClientsManySessions`, which got 503 before, and `IsNotAdmittedTooFarIfItComesFromAFewAddresses`.

**Cost.** Beside one very busy client, the writer's reserve is a quarter and not a half.

**What is left.** Two such clients still keep newcomers out. That is the known issue `made-up-ranges-keep-newcomers-out`.
