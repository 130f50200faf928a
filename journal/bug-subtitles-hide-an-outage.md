# Long subtitles hid a short outage

**Found by** `simulate_ingest`, in `push/uplink` 82000559.

**How it showed.** An uplink failed for 4 s between two variants. The second got a stand-in 0.13 s before its own segment came.

**Cause.** Audio that came first after an outage began the wait anew only if every rendition was overdue, and subtitles of 6 s were not.

**Fix.** It is enough that the audio and all variants are overdue, and that the run has been silent.

**Test.** `BroadcastsThatWentWrong.HaveNoFinding`.
