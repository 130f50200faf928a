# Unnamed runs were listed on guesses

**Found by:** the review of release 5c03064.

**How it showed.** In 137,500 rough broadcasts, 764 had another process's init segment or segment, renditions out of step, or an untrue 200. The oracle called 761 of them
twins, though most could have been refused. With two unnamed encoders 57 of 100 broadcasts were wrong, and behind a proxy 42. CI judged neither.

**Cause.** A file from beside a run's life was used if nothing spoke against it, and moved the life to admit the next. A run inherited the last one's init segment unless a restart was
proved. `append_list` read back playlists of different ages. Encoders were told apart only by their bytes.

**Fix.** A run uses only what is proved to be its own, and the rest gets 409 or 412 with the URL that names runs.

| What | Counts as the run's own |
|---|---|
| Its life | From the start of the media that a playlist lists, or from when that playlist's connection was opened, to its last playlist |
| A segment | Sent in that life, from the same address. Or a slate: after a discontinuity, with one content ever, and not from another run's time |
| An init segment | Sent in that life, or open when it began, with no other run alive since. If the name has had only that content, it may be half a segment older |
| A key | The same, but ffmpeg finishes it before it has media, so at any time since the last run |
| The last run's | Only if the playlist lists that run's segments under it, before a discontinuity |
| After a pause | The run goes on if no new process could have counted so far, or it lists its last segment again by clock numbers or by date |
| A diverged copy | Goes on air only if it outlives the good one, and only with newer media |
| Behind a proxy | Nothing for 30 s after a sign of another process, and never a name with two contents in 30 s. Playlists get 202 at best |

`GET` gives an unnamed packager nothing back.

| Tried | Result |
|---|---|
| No allowance at all for an init segment that was finished early | Two ffmpegs on a busy machine, with playlists up to 700 ms late, were refused for good. Worse, one was then listed with the other's init segment |
| A first segment counts if it was opened as the init segment ended, as the `dash` muxer does | Wrong in 2 of 600 broadcasts with stalls: both had been held up together. It now also must have been opened less than half a segment before the life |
| A diverged copy never goes on air | The channel stays dark when the good copy's origin dies, which the manual promised to survive |
| Refuse every unnamed upload behind a proxy | Exact, but it stops streams that never restart |

A second reader, and sweeps of fresh seeds, then found these. All are mended, with tests in `Unnamed.*` and `RareBroadcasts.*`.

| Fault | Fix |
|---|---|
| An encoder that an operator had ended went on air again from a new address | The bar holds across addresses, unless the numbers begin again |
| After a change of address, "another encoder is on air" though none was | 412 with the named URL |
| The 25th address was taken for the first, whose route had been forgotten | Runs remember their addresses too |
| A restart by another route after 15 minutes was not seen | Numbers that go back to names that are forgotten prove it |
| A dead process's key served the next, whose own was lost | The origin tries the key on the first segment, if that is `AES-128` MPEG-TS |
| A run that counts from the time in seconds lost its init segment in any outage longer than its window | A restart would have a higher number |
| 200 from another address's run, or for another address's bytes | Only the sender's own source answers |
| Behind a proxy, a held playlist made a dead run outlive the next one's start | Only a new position extends a life, and a playlist that skips numbers begins a run |
| Behind a proxy, two contents were no rivals once their origins had been taken for diverged copies | All from one address are |
| "An operator has ended this event", of a diverged copy whose event had ended | Such a copy keeps its mark |
| A diverged copy that lagged repeated a segment after its process died, or got 200 for a later file | It must outlive the good one by a segment. A 200 needs a file that was sent by the playlist's time |
| A variant that was first heard after the end began the next event with an old segment, in named runs too | It joins its ladder, which has passed that segment |

**What no rule can mend.** Each has a test that is expected to fail.
- A process opens its init segment's upload at 0 s, sends it at 2 s and dies. The network holds it until 4 s, and loses the next process's, which lists a segment at 4.2 s. One process
  that is slow to get its first frame brings the same requests at the same times, and a fragment does not name its init segment. The same holds for a key that cannot be tried, which ffmpeg finishes before it has media.
- A diverged copy that is first with a name brings what a good copy would, beside one that has died. Waiting for two equal copies would let one origin's failure stop the stream.

A process's only segment is refused with no fault if all that shows of it is a connection from before its media, which closed before it was read. A process before it, on a slow network, brings just that.

Later work: [one process taken for two](unnamed-run-split.md), [proxies](unnamed-behind-proxy.md), [refusals](unnamed-refusals.md), [a restarted origin's clock](restarted-origin-misdates.md) and [late closes](dead-sender-seems-alive.md).

**Test.** `Unnamed.*`, `Backlogs.*` and `Rough/*`, whose oracle now excuses only those two kinds, no reply, and no "came too late" for a playlist that was published. It has ceilings for the costs.

**Cost.** See the figures in `docs/guarantees.md`. An unnamed fMP4 run is refused until it restarts if its init segment cannot be proved, as after a pause that is longer than the run has lived.
