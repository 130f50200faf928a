# A named run whose numbers or names began again

**Found by:** the review of release 5c03064.

**How it showed.** A packager that outlived its input and numbered from 0 with new names got 409 until it had caught up with itself. A ring of names, or a thumbnail
that no playlist lists, gave a discontinuity at each reuse.

**Cause.** A named run forked when an upload had other bytes under a known name, and for nothing else. An upload cannot say what it is.

**Fix.** The playlist decides. It differs from its run if it means a new upload at a number that had other bytes or another name. If the run's only copy has gone back so, the run begins again,
for all origins at once and with the same init segments. Among copies the route becomes a source of its own, as before, and copies that differ alike stay together.

A first form took the run for a single copy until two routes had brought the same bytes. A copy that diverged at its second segment then began the run again, in 52 of 800 rough broadcasts.
Two routes that list the same numbers now count as copies too. A frozen origin also reads uploads out of order, so "the last upload" goes by when it was begun.

**Test.** `Takeovers.ANamedRun*`, `CopiesThatAllBeginAgainStayOneSource`, `ARingOfNamesIsOneRun` and `AFileThatNoPlaylistListsMayChange`.

**Cost.** None that showed.
