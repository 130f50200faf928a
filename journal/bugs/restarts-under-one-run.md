# Processes that shared one run number were mixed up

**Found by:** the rough packager with `keeps_url`. The sender that joins in step: a second reader.

**How it showed.** A packager restarted under a fixed URL. It got 200 for the last process's segment, lost segments, had them listed with the wrong init segment, or was refused until it restarted again.

**Causes and fixes,** by the kinds that the failures fell into.

| Kind | Cause | Fix |
|---|---|---|
| 200 for the last process's segment | The new first playlist overtook its segment, and passed for a retry. | A playlist that `may_be_anew` waits 0.5 s for an upload. With none it gets 202. |
| Refused for good | An end marker or a retry at another origin passed for a second copy. The new process then became a copy that differs, once for each route. | An end marker shows no copy. Such a playlist with other bytes begins the run again once that is silent, unless a copy that lags is still sending. |
| Renditions of two processes in one row | The first playlist to come was of a rendition that the last process had never listed. | It waits in the same way, for the other renditions. |
| A dead process's first segment | It had uploaded that and no playlist, or the reverse. | `first_segment.cc`. The cell waits 0.5 s, and a file that is written over before it is listed is forgotten. |
| Wrong init segment | The first segment and playlist overtook it. Or a process in between had left one at another origin, which passed for a copy's. | The cell waits 0.5 s. With one copy, only the last upload before the life counts. |
| The same, behind a relay | The init segment's upload only began after the playlist, so it seemed meant for the next segment. Seen with ffmpeg, once the first segment was no longer lost. | A new life that has sent none before its first playlist takes one that comes just after it (`overtaken_init`). At first that passed over all that came within half a segment of the last life, and a tester's process that started within 0.3 s got the next one's init segment. Now only the last life's own upload and its copies are passed over. |
| Early end | Only a playlist could hold an end back. | So does an upload of new bytes under a listed name, on a connection from after the end marker. |
| Two senders took turns | The first one's next playlist was taken to mean the second one's file. | A playlist that goes further means only its own route's files, and no restart is level with the run at once. |

**Test.** `SameUrl.*` and `RareBroadcasts.ProcessesThatShareOneRun*`. Broadcasts with a fault other than a slow reply, from seed 880000:

| Of 300 | `ordinary` | `frozen` | `badlink` | `stall` | `outage` | `diverged` | `proxy` |
|---|---|---|---|---|---|---|---|
| Before | 214 | 225 | 227 | 233 | 221 | 243 | 232 |
| Now | 6 | 46 | 101 | 128 | 94 | 81 | 134 |

Of 2,000 `ordinary` ones, 38 have an early end, 13 a wrong listing, a loss or a refusal, and none an untrue reply.

**Cost.** The waits of 0.5 s, once for each start. A first segment whose playlist is nearly 2.5 s late may get a stand-in for it. A retry of a run's first playlist gets 202 if it comes on a new connection, with no upload, after a silence as long as its media.

**What failed.** Three rules made trouble for packagers that do number their runs, and were dropped or narrowed.

- A first playlist that comes again with the segment that it lacked was taken for a restart. A retry after a stall sends the same, and was listed twice (`stall`, seed 51).
- Time alone was taken to show a new process. A diverged copy's playlist that was held up then began the run again, in 2 of 1,000. It must come on a new connection too.
- The two waits of a rendition's late first playlist added up, and a run with the next number took over meanwhile, so its segment got 409 (`proxy`, seed 49000064, found by a second reader). In a label's first life
  the playlist now waits only if it is a whole segment late, and a cell's wait ends when such a run is heard. To wait only from the second life on was simpler, but gave 18 untrue 200s in 2,000.

**What is left** is `restarts-under-one-run`. Each kind that was traced on a healthy network has a twin: a broadcast of one process that sends the same requests at the same times, and needs the other outcome.

| What happens | Its twin |
|---|---|
| A process dies after its init segment, and before the run's first playlist. The next sends its own to another origin, and its segment to the first. It gets the dead one's. | Two copies with an init segment each, of which the second loses its first segment. |
| Two processes list one segment each, with no rendition in common. The second's gets 409. | One process whose other rendition is a segment late. |
| The event ends though the next process has uploaded the same init segment, or files of new names. A new event follows. | A packager that sends its init segment again or another file after its end marker, which must not hold that back. |

With lost or held requests the failures are not all traced. Those that were are of these kinds: a lost init segment (`replacement-never-came`), a late segment that comes when the next process's would,
playlists that an origin reads last first after a freeze, and a copy that lags through a restart. The last two have no proof. A new number for each start removes them all.

**The mirror of that last rule** was found by the last check of the promises, and is left. A process replaces its init segment after its last playlist and dies, and the next one's first playlist overtakes its own. The dead one's is listed (4 of 4), as on 5c03064.
The requests are those of a process that started at once and was followed by another.
