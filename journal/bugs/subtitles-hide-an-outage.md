# Long subtitles hid a short outage

**Found by** `simulate_ingest`, in `push/uplink` 82000559.

**How it showed.** An uplink failed for 4 s between two variants. The second got a stand-in 0.13 s before its own segment came.

**Cause.** Audio that came first after an outage began the wait anew only if every rendition was overdue, and subtitles of 6 s were not.

**Fix.** Any overdue playlist that ends 2.5 s of silence in the whole run begins the wait anew.

**Tried.** Asking only that the variants be overdue too. In 82000935 they lacked 7 ms for that, and subtitles got a gap.

**Test.** `BroadcastsThatWentWrong.HaveNoFinding`.
