# Reading the media

## The problem

Until 0.2.0, ingest knew a segment only by its name, its checksum and when it came. From those it guessed where the segment stood in
time, and it believed the master about what it held. Five known wrong answers came straight from that, and so did a master without
`CODECS`, on which Shaka Player fails if the video has no audio. The timeline kept HLS attribute text, so it could not be written as DASH either.

The headers of the media say all of it. The question was how to read them on an origin's event loop, for every upload, from bytes that nobody has checked.

## Options

| Option | Verdict |
|---|---|
| libavformat | Not tried. It finds a transport stream's picture size by decoding, cannot open a fragment without its init segment, and would put a very large parser in the process that votes. ffprobe 9 gave no timestamps for our small `SAMPLE-AES` recordings. |
| Read at the leader, once a playlist has named the init segment and key | Not tried. The leader would need every segment's bytes before it decides, and decisions would do I/O. |
| **Small header parsers where the upload arrives, and a pure function that joins two readings** | Chosen. About 1,450 lines, which replace the 200 that made signatures. |

A reading has two halves: tracks, from a PMT or `moov`, and each track's samples, from PES headers or `moof`. A transport stream has both, an
init segment the first, and a fragment the second. So one `describe()` serves all containers, and MPEG-TS with `EXT-X-MAP` needed no code of its own.
An encoded reading of real output was 32 to 137 bytes.

## Choices within it

- **Start is the earliest presentation time,** not the first frame's. With an open GOP they differ, and only the earliest makes one segment begin where the last ended.
- **MPEG-TS states no duration.** The last video frame is taken to be as long as the one before. The mean of all frames would be wrong after a stall within the segment. Audio counts the frames of its last PES packet.
- **The wrap at 33 bits is left to the caller,** which alone knows what time to expect. A reading stays a function of its bytes, and so is equal at every origin.
- **`AES-128` is read without its IV,** which only a playlist tells. In CBC that garbles just the first 16 bytes, so each parser can begin behind them. The content checksum is
  of the encrypted bytes, because another origin may not have the key.
- **Signatures keep their old texts,** since events that began under 0.2.0 compare them.

## Checks

145 recordings of ffmpeg 5.1 and 9, Shaka Packager 3.4 and GStreamer 1.22 gave 467 segments, in every container and codec that each would make,
with `cbcs`, `cenc`, `SAMPLE-AES`, `AES-128`, interlacing, 4:2:2, chunked CMAF and a wrap. Start, length, frames, size, sample rate, channels and language were
compared with ffprobe 9, which was given the clear twin of an encrypted segment. Codec strings were compared with ffprobe's or Shaka Packager's. All 467 signatures equalled those of 0.2.0. These differed:

| Difference | Finding |
|---|---|
| Packed AC-3 and E-AC-3 are a frame longer in ffprobe | The reader's length is the distance to the next segment's timestamp. |
| ffmpeg 9's last AC-3 or E-AC-3 fragment is up to 20 ms longer in ffprobe | Not traced. The reader adds up what `trun` says. |
| Mono MP2 and MP3 in ffmpeg 5.1's fMP4 read as stereo | The sample entry says so. |
| Opus in MPEG-TS has no length, and FLAC in MPEG-TS no stream | Left so: HLS allows neither. |
| `Opus`, `fLaC`, `hev1` and a short `vp09` string | Spelling. The reader gives the sample entry's name, and only VP9's required fields. |

A second check needs no other parser: in all 308 pairs of neighbours with known lengths, a segment began within one tick of where the last had ended.
libFuzzer, with ASan and UBSan, found nothing in 13.5 million inputs.

One guess was wrong: that a key has opened a segment if a PMT comes out. An older test has sync bytes and no tables, and caught it. Three sync bytes decide, as before.

## Cost

Medians of 101 calls, in microseconds, on 2 s of H.264 and AAC. The machine had a load of 40 on 32 cores.

| Size | MPEG-TS | fMP4 | MPEG-TS under `AES-128` | The signature in 0.2.0: clear, `AES-128` | SHA-256, which every upload gets anyway |
|---|---|---|---|---|---|
| 0.1 MB | 18 | 8 | 34 | 7, 16 | 67 |
| 1.9 MB | 257 | 166 | 577 | 42, 387 | 1,222 |
| 8.6 MB | 1,186 | 614 | 2,097 | 370, 1,555 | 6,974 |

Two thirds of MPEG-TS's time, and nearly all of fMP4's, is the content checksum (XXH3). Reading only the head and tail of a transport stream could save at most the other
third, which is 8% of the SHA-256 beside it, and would lose the count of frames. It was not built.

Time is linear in size. The worst inputs that were tried, 64 MiB of empty boxes, of 8-byte audio frames or of one-packet frames, took 0.24 s, which is three to five times their SHA-256.

## The timeline's model

Every edge holds every slot. Codecs went into `Decoding`, which a track's slots already share and snapshots already write once, so a slot grew only by its timing, 16 bytes.
A pointer of their own would have doubled that.

Variants, alternatives and keys are fields now, and `src/manifest` alone writes their text. An attribute becomes a field only if the field can hold its value. All others, such as
`CHANNELS="16/JOC"`, are passed on as text, so nothing that a packager says is lost. The same function converts stored data. Facts still carry the packager's checked text, since they
describe its playlist, and it becomes the model as it enters the timeline.

Key ids and IVs were first kept as bytes, and written in capitals. That broke the test that key lines reach viewers as Shaka Packager wrote them, so they keep their digits.

Two bandwidths had hidden in the old form: the number, by which sites are lowered, and the text, which was raised to cover an earlier master's segments. They are two fields now.

## Ordinary input

| Input | Choice |
|---|---|
| A master with no variant | Taken, named in `status`, and replaced by one made from the media. A clearer refusal would have reached nobody, as ffmpeg reads no reply. |
| Names in the query | `file=` replaces a last path part that has no extension, in requests and in playlists alike: ffmpeg lists `upload?copy=0&file=out0.ts`, and sends `init.mp4` with no query. A path with an extension keeps its meaning. A playlist under any other name is refused, so no other form of query fails silently. |
| gzip | Inflated on the loop, up to 8 MiB. A first version refused by the size in the trailer alone, and so called a file that was cut short too large. Now it inflates up to the limit. |
| A chunked upload that is too large | The handler gives the server a limit for each request. One for the port could not tell a playlist from a segment, or follow a reload. |

## Restarts of stock encoders

`stock-encoders.test.mjs` starts each encoder three times at one URL, the last two with the same bytes. Its first version killed a start after two segments, and Shaka Packager failed:
fed through a pipe, it sends its first two 0.65 s apart, so the same two again are a retry (`restart-like-a-retry`). Viewers got each segment once and in order, with no discontinuity.
After a life of three, four or six segments the restart was seen, so the test waits for three. That packager's first segment is also short, and with it the first target duration, so the test sets `target_duration`.
