# An origin that had just restarted let a dead process's files into the next run

**Found by:** the check from outside.

**How it showed.** Recorder seed 42086. An unnamed packager died while it sent its third segments. The next process began 13 ms later, and sent its first playlist to an origin that had been
restarted and cut off, and had rejoined about 70 ms before. As the new run's third number, two renditions listed the dead process's files.

**Cause.** Two faults met.
- A starting origin took a peer's reading of the upload clock as the present, though a message may be 2 s old, and threw away its own good count by the wall clock. It dated the playlist too early, so the run seemed
  to have been alive when the dead process sent its files. An error of about 115 ms was enough.
- Any file from the run's life could be any of its segments, though a third segment is not finished as the first begins. Of two, the first to be sent won.

The record holds no internal state, so the first is inferred: no other path moves a run's start back in that history. With a slow link to the restarted origin, three simulated origins give the same listing and the same 409.

**Fix.** A reading only bounds the count, between its own value and that plus the age of the message that it echoes. The wall clock stands if it is within those bounds. If it is not, and the bounds are over 50 ms apart,
the origin dates nothing for twice their width, or until a fresher reading comes.

Only a first segment may be finished before half of its media is made, and only on a connection opened in the run's life. No file counts that the run could have made so soon only by beginning while another process was alive.
A file from the very edge of the life gives way to any other.

At first that last test went by one rendition's late playlists, and took a paused run for another process. It held playlists for 3.5 s in 2 of 6,000 seeds of `simulate --unnamed` (8002995 and 8003927).

**Test.** `Dating.*` and `UploadClockTest.*`. The rough setting `restarted` dates uploads with the origins' own clock. With the old clock and the old choice of files, 10 of its first 1,000 broadcasts were wrong, one of them among CI's.

**Cost.** An origin that restarts with a wrong wall clock, behind a slow link, answers its first uploads up to 4 s later.

**Limit.** An origin that stays over 50 ms from both others, one way, can fall as far behind. Later segments have a margin of half a segment for that, and a first one 200 ms.
