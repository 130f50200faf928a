# Unnamed runs were refused, or held up, with no fault of their own

**Found by:** the review of release 5c03064.

| How it showed | Cause | Fix |
|---|---|---|
| Playlists got 409 for as long as they listed a name under which a dead process's upload had come late | Any recent unpublished file might be the one meant | Not if the route has brought the published one since, or if it came on a connection from before a proved restart |
| A playlist that overtook its segment was held for 3.5 s, and the segment behind it came too late | A file of that name from two processes ago might be the run's | Not if it came before the run sent an earlier segment. The reply is 202 at once |
| The same, for a run's first playlist | Nothing shows whose the file is | The reply is 409 after 0.5 s, so the segment is in time. A rendition that the run before lacks is still held, as that run may yet prove to be its own |

**Test.** `Unnamed.ADeadProcesssLateUploadDrawsNoRefusal`, `Unnamed.A*PlaylistThatOvertakesItsSegment*`. The rough oracle now demands every reply within 1 s where there is no fault.

**What the quick 409 broke.** With no fault, about 1 broadcast in 1,500 got it for a `dash` first segment that the next playlist then proved. That muxer opens the upload as the media begin, so a playlist that is 50 ms late
puts it before the run's life. Two changes mend that:

- A segment that counts as the run's own shows that the run was alive when its upload was opened. No other process was alive just before that, so the other renditions' count too.
- Otherwise the reply waits for the next playlist, as it used to, if the upload was opened just before the life and finished within it. Nothing sooner can tell it from its twin below.

`Unnamed.AFirstSegmentMayBeOpenedJustBeforeAnotherRenditions` and `Unnamed.ALateFirstPlaylistIsNotRefused*` show them. Holding for every upload that finished in the life slowed a reply in 1 of 200 healthy broadcasts, and proved nothing.

**Cost.** A reply that waits for the next playlist takes a segment's time. So does one in a process of one segment that follows another such process.

## What no rule can mend

Each has a test that is expected to fail. In each, two histories bring the same requests at the same times.

| Refusal | The healthy history | Its twin |
|---|---|---|
| A first segment | The `dash` muxer opens the upload as the segment begins, and its playlist takes 200 ms. Or the upload is on a connection from before the media, and the process dies before it is read | A process opens the upload of a finished segment, and dies. The network holds it for 2 s, and loses the upload of the next process |
| A first segment, until the next playlist comes (seed 9104080 of the whole-system simulator) | A restart's first playlist is sent twice to an origin that is cut off, and reaches another 2.5 s after its segment | A process uploads its first segment and dies. The next begins 0.5 s later, and loses its own. Waiting tells nothing, as the packager's next playlist is behind the reply |
| 409 for a first playlist that overtakes its segment | A dead process left a file of that name 2.2 s before | The file is the sender's own, and its playlist is 2.2 s late. A 202 would say that all that has come is published |
| 202 for a rewritten segment's playlist | One process wrote a name twice | A restart whose first segments were lost |
| An fMP4 run after a long pause | It paused | A restart whose init segment and first segments were lost |

Nor do `mfhd` and `tfdt` show that a run only paused. We ran ffmpeg four times, in two sizes and profiles, from zero and with a fixed `-output_ts_offset`. Each pair had different init segments,
and the same sequence number and decode times of sound and pictures in all six segments. So a restart's segment goes on from the old run's just as its own would.

The bytes do not help with a first segment: every process gives it the same timestamps. Taking it on an init segment's evidence was wrong in 2 of 600 broadcasts with stalls, so the twin does occur.
