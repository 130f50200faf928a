# A named run that began again with the same bytes was not listed

**Found by:** a tester of packagers and players.

**How it showed.** ffmpeg played a file twice to one named URL. All got 200, but nothing was listed until the second life had passed the first one's length, and then with no
discontinuity. If only the sound was the same, its first segment was lost.

**Cause.** Only other bytes at an old number showed a restart. And the new life began after the old one's last playlist, which could be the new one's first for the sound.

**Fix.** `going_back.cc`. A playlist that goes back on its own route, with its first segment uploaded again since the run last got further, begins the run again if it has later dates.
With no dates it must be at the run's start, and the next must follow at the pace of a broadcast. The new life begins after the old one's last *new* segment, and a playlist that is in doubt waits 0.5 s
for the other renditions. Copies begin again together if two have brought the new segment and none lags. Before, each became a source of its own, which could not list the same bytes.

**Test.** `SameInput.*`, dated or not, to one origin, to all, and to each in turn. The three for restarts failed without the fix in all six settings. Two more guard against retries and against one copy that restarts alone.

**Cost.** A retry of an old segment and playlist may be answered 0.5 s later. With no dates the new life is listed one segment late, so an end marker before it ends the event, and a new one begins.

**What is left.** The same bytes with the same dates, or with none and faster than real time, are the requests of a retry. So is a life of one segment.
