# Testing with real players

The problem: six players have six ways of reporting what they do, and none of them says which rendition it decodes when the edge
has swapped the segments under it.

## How a test knows what is on the screen

| Option | Outcome |
|---|---|
| Each player's own events and logs | Reasoned only. Lowering is invisible to them by design, and each needs code of its own. |
| Requests, from the access log | Reasoned only. A player that fetches and shows nothing would pass, and one does (below). |
| Pictures that carry their frame number and rendition as 16 bars | Chosen. One reader serves all players. "Plays on" means that it shows a frame encoded after the event, so no test needs a timing. |

Fifteen players, two encoders and the cluster left two cores over a third idle in one sample, and the test takes two and a half
minutes. GStreamer is driven from gjs, because `gst-launch` cannot seek, and JavaScript is linted here already.

## The hold on an end killed Chromium

Chromium's own player died at the end of 3 of 8 MPEG-TS streams, with "Parsed buffers not in DTS sequence".

My first guess was wrong. The failures followed a playlist that the browser's cache had turned from a 304 into a 206, so I blamed
a gzipped length applied to plain text. With 304 turned off, 2 of 6 still died. What the failures shared was a last segment of
under a second. The same stream from a plain server, with last segments of 0.5 to 0.9 s:

| Playlist | Died |
|---|---|
| Dated, end marker with the last segment | 0 of 4 |
| Undated, end marker 3 s later | 0 of 4 |
| Dated, end marker 3 s later | 2 of 4, and the other two ended early |

Chromium finds its place in a reloaded playlist by date (`SegmentStream::SetNewPlaylist`), and evidently takes so short a segment
for the next one. Origins hold an end for 3 s in case the packager is only restarting, which gave it the reloads to do so.

| Option | Outcome |
|---|---|
| Drop the hold | Reasoned only. Every routine restart of ffmpeg would end the event. |
| Drop the short segment | Reasoned only. It loses confirmed data. |
| Publish it with the end marker, or with the restart | Chosen. Before, 4 of 4 died with last segments of 0.6 to 0.9 s. After, 0 of 4. |

The first version lost the short segment when a restart followed, because a restart's first upload puts its origin's earlier ones
in doubt. Its unit test showed that. Segments with an init segment or a key are not held, since a restart may replace those.

## Other surprises

- **GStreamer freezes on fMP4 when timestamps begin again**, for as long as the old run had lasted, in spite of the
  discontinuity. Muxed audio and an init segment with other metadata changed nothing. Timestamps that go on cure it, and only the
  packager can give those, as Tidewave never reads media.
- **ffmpeg stalled after a restart** when left to choose its streams, and did not with picture and sound from one variant.
- **Chromium failed to start** in 6 of 8 tries with `autoplay` alone, and in none since with `play()` called at once.
- **A machine with only loopback changes the players.** Chromium says that it is offline, and hls.js then does not fail over.
  GStreamer resolves no name, even from a hosts file.
- **nss_wrapper** gave the two-address name without a namespace, but GStreamer then failed to connect at 3 starts in about 40.
  I suspect GLib's two concurrent lookups. A mount namespace has not failed.

## Three faults at a restart on fMP4

Chromium seemed to freeze at a restart in 1 of 11 runs, and Shaka Player missed the end in 3 of 8. The guess for both was a kill
between the audio's and the video's upload, which leaves an `EXT-X-GAP`. It was wrong for both: with that case forced, Chromium,
Shaka, hls.js and ffmpeg played to the end in 4 of 4 runs. Logging every jump in frame numbers, with a proxy that rewrote the
playlists for some players, showed three separate faults.

**Shaka misplaces segments after a delta update** near a discontinuity. It then skips or replays seconds, and misses the end.

| Option | Outcome |
|---|---|
| Deltas that stop skipping at the first discontinuity | No cure: 12 of 12 still missed the end. I do not know why. |
| No dates | Cured it, but dates are the packager's to give. |
| No deltas at all | 6 of 6 clean. |
| The whole playlist while it lists a discontinuity | Chosen. 6 of 6 clean, beside 6 of 6 with deltas that skipped or ended short. It costs the saving until the discontinuity slides out. |

**A gap in the audio can stop Shaka**, with error 1011: 7 of 23 players through two restarts. With the last audio segment listed again
in its place, 0 of 11. So audio that lacks only the newest number repeats once. The rule cannot wait for the discontinuity, because
the wait for the segment may end before the restart shows. Repeating video replayed two seconds of picture, so video keeps its gap.
A repeat in the middle of a stream is not measured, and is not done. With both changes, 20 of 20 Shaka players ended cleanly after two
restarts, 12 of them with the audio left short.

**Chromium did not freeze. It jumped back to where it had joined**, and was still replaying when the test gave up. It did so in 4 of
40 players, with and without a gap or dates, as its buffer ran dry. From a plain server, with no restart and no discontinuity, a
playlist that paused for 8 s made 10 of 15 do it, depending on the segment at which they joined. In `HlsRenditionImpl::CheckState`, a
clock exactly at the buffer's end is neither in the range nor after it, so it is taken to be before it: that fits, but is only read
from the source. Chromium ignores `HOLD-BACK`, and I found no playlist that prevents it. The test still demands that it plays on, so
it can fail for this reason.

**Still open:** in the full test, where Shaka's choice of rendition is fixed, it stopped with error 1011 at a restart in 2 of 5 runs,
one of them with the audio's repeat in place, and in a third run it stuck with no error. With both changes, 2 of 4 runs
passed both restarts, and none has been seen through its end step. I suspect a gap in the video, which it survived when free to choose. That is not checked.

## The two Shaka changes are withdrawn

Commit 6d9b70b has both: no delta update near a discontinuity, and repeating the last audio segment. It also restored the
assertion that a Shaka which saw the restarts plays to the end. On it the player test failed in 3 of 8 runs (two of the other
five were cut short), each time in Shaka on fMP4, against 1 of 12 before. A regression could not be ruled out, so all of it was
taken back, and the test again ends with a Shaka that joins after the restarts. The faults remain open. Start from that commit.
