# What players make of our playlists, and what packagers send

## Delta updates

A delta that began with a clear segment said nothing of keys, and ExoPlayer went on with the last skipped segment's. To find the rest of that kind we
read how three players merge, and wrote each as a few lines of a property test.

| After `EXT-X-SKIP` | Keys and init segment | Discontinuity number |
|---|---|---|
| ExoPlayer | The last skipped segment's | The last skipped segment's |
| hls.js | None | Corrected from the overlap |
| Shaka Player | None | `DISCONTINUITY-SEQUENCE`, so skipped discontinuities are lost |

So the first entry states its keys in full, `METHOD=NONE` included, and no discontinuity is skipped. The specification allows skipping one, and a
rewind playlist's deltas are now long for ten minutes after a restart. We took that over a player that numbers its timelines wrongly.

The test found three faults that we were not looking for. A key of one `KEYFORMAT` stayed in force when the next segment had only others. Expiry
could remove the segment that a listed gap repeats. It also counted held gaps as listed, and so could shorten a paused playlist.

## The target duration

`ffmpeg -hls_init_time 1 -hls_time 6` begins with a target of 1. ExoPlayer gives up after 3.5 targets with no change.

| Option | Outcome |
|---|---|
| Follow the packager's tag | Reasoned only. ffmpeg raises it for one segment that covers an outage, and the hold-back of three targets would stay tripled. |
| Never change, and warn | No stock ExoPlayer can watch such an event. |
| **Rise once, at two long segments in a row or three among ten** | Chosen. The timeline does it as it adds the segment, so ingest knows nothing of it. |

Each playlist shows the new value from its next entry, as a version's text must not change. A higher target can ask for a longer window, which must
not bring back entries that have slid out. Until the second long segment nothing can help an ExoPlayer but the `target_duration` setting.

## Date ranges

Each rule for guessing a range's end had a case against it: an ad break outruns its plan, a match lasts over an hour, a pre-roll's date means nothing.
The packager knows, and says so by listing the tag. Telling the timeline when it stops would need a comparison of playlists across restarts and copies. Instead
the reader extends `until` in steps for as long as it sees the tag, and a changed `until` travels like a new range. Steps double from 16 s to 256 s, so a range costs
few renewals, and stays at most 256 s and a window too long. A range that first appears in a playlist with no new segment waits for the next one,
or for the end marker, which carries it. The end is part of a playlist's version, so no version changes its text.

## Tags that we do not know

Refusing them by name was meant to be honest, and took channels off the air, since ffmpeg reads no reply. Now a tag before a segment is passed on,
unless it stands among the playlist's own tags, may hold a URI, or begins like a standard tag: ExoPlayer matches with `startsWith`, and would
throw on `EXT-X-KEYFRAMES`. Attributes of known type are checked and quoted as their type asks, since its patterns need the quotes.

We pushed 394 different playlists from the test files of media3, video.js (m3u8-parser and http-streaming), Shaka Packager, and the m3u8 libraries of
Globo and grafov into a running cluster, each with made-up files under the names that it lists. Release 919eca0 took 197.

| Now | Playlists |
|---|---|
| Taken, and on the air | 227 |
| Taken, with nothing to publish: only I-frames or images (29), or no segments or variants (5) | 34 |
| Refused: byte ranges, mostly one-file VOD | 57 |
| Refused: not valid HLS, mostly on purpose (no `#EXTM3U`, target duration, `EXTINF` or `BANDWIDTH`; bad numbers; a placeholder for an IV) | 59 |
| Refused: a key under an absolute path (5), or segments above the channel's folder (5) | 10 |
| Refused: a delta update | 3 |
| Refused: a name listed twice, or an init segment that ingest does not find | 4 |

## Held gaps

A few gaps are held back for Shaka Player (players.md). ExoPlayer's blocking reload is answered unchanged after three target durations, and at the second such
answer, after 12 s, it gives up. With four held, a rendition that had stopped moved again after 12.5 s. Format 3 holds three, so Shaka Player now stops at a loss of four
segments where it stopped at five. This is worked out from the source. Gaps that the packager declares are not held: a plain server would list them.

## Shaka Packager's master

A restart test once saw a master with one variant. Shaka Packager writes its master after every segment, with the streams that it has seen so far. In 60 runs against a
recording server, 46 sent a master with one of the two variants, and 55 sent some with none, which we refused. At a restart each of them replaced the full one, and a
viewer keeps the master that it joined with. A viewer that polled during 40 restarts on 919eca0 got one variant in 25, and at none of the 40 first starts. The other suspect,
the short ladder of a busy edge, never showed in those runs.

Now a master with no variants is acknowledged and ignored, and one with fewer renditions than viewers have waits until two more segments have come. Waiting until its run was 7 s old
left 3 of 40, and so did counting the gaps that level the old run as segments. Now it is none of 80. An event's first master
has no earlier one to be compared with. Holding every packager's would delay every event by a segment, so only one with Shaka Packager's comment waits,
until a variant has its second segment, and 7 s at most.
