# Lost sound becomes silence

## The problem

HLS has a mark for a lost segment, and DASH has none. So the MPD skipped all time that had no audio, with its pictures.
An independent tester (a model) took 20 s of sound out of a feed. DASH lacked 24 s of pictures that were published, and dash.js, Shaka Player and hls.js froze for 17 to 33 s.
With silent segments from a stand-in server, none of four viewers froze. Short holes cost pictures too: [a video segment was left out](bugs/dash-resumes-late.md) if it began in a gap.

## The design

A gap in sound whose codec [allows it](#other-codecs-and-encrypted-sound) gets timestamps and a checksum in its entry. The slot stays a gap, so the sequencer's rules for waiting, lending and late segments are as they were.

- **Nothing is stored.** An edge writes the bytes from the timing, the stream, and the init segment's track id and edit list (`media/silence.cc`). The leader states the checksum, so playlists hash nothing.
  The price is that those bytes may never change. `Silence.NeverChangesItsBytes` pins them.
- **A frame has no spectrum:** 4 bytes in mono and 7 in stereo, written from the standard's syntax. ffmpeg decodes them to exact zeros between a real encoder's segments (`tests/end_to_end/silence.test.mjs`).
- **Silence begins where the track's last slot ends,** or at a period's start by another track's clock. It ends at the returning sound's timestamp, if that has come.
- **Its frames are counted on one grid.** 2 s are 93.75 frames at 48 kHz, so rounding each slot alone would gain 5 ms in every one.
- **DASH prefers sound.** A rendition that is silent for a whole interval is left out if another has sound, as it was before. Otherwise a language that has stopped would keep its listeners for good.
- **At a discontinuity, any sound will do.** Sound and pictures break off at different times, and no gap stands for the difference. Silence there would lengthen the audio playlist beyond the video's.
  So DASH lists a video segment that has any sound, if that sound begins or ends at a discontinuity.

## Options

Only the first was built.

| Option | Judgement |
|---|---|
| Silence from the entry alone | Chosen. It needs no upload, quorum or fill, so it works whenever a gap does |
| Store silent segments like any other | The sequencer does no I/O, and a gap could wait for two disks |
| A period without audio | Players would have to drop and add a source buffer in mid-stream |
| Repeat the last segment | Its timestamps would need rewriting, and viewers would hear it again |
| A new kind of slot | Some 40 places ask for a slot's kind, and nearly all want silence to count as a gap |

**What failed:** a flag for encryption in every track of a `Reading` took a real one over its limit of 150 bytes. An optional scheme costs nothing when absent.

## Measured

One run on real processes, with Shaka Packager and 20 s without sound: live DASH lacked no picture, and a DASH clip of that time was whole. The longest freeze was 3 s in dash.js and 1 s in Shaka Player.

Of 40 feeds that were damaged at random before real packagers, DASH still lacked pictures in 11 with silence alone. In each that was traced, the sound ended early before a discontinuity. With the rule for discontinuities, it lacked none. In one run each of two leaps early in a segment, neither DASH player froze for over 1 s.

In virtual time, 30 holes of 1.1 to 21 s in the sound cost DASH no segment. Each silence began on the tick where the slot before it ended.

## Other codecs, and encrypted sound

At first only clear AAC-LC in mono or stereo got silence. Now the reader of an init segment writes one silent frame from the codec's configuration (`media/silent_frames.cc`), and the leader puts that frame in the log.
So edges know no codec, and a later release may write a better frame without changing stored checksums.

| Sound | The frame | Checked with |
|---|---|---|
| AAC-LC in any layout but 22.2 | One empty element for each in the layout or program | ffmpeg: 3, 4, 5.1, 7.1, and 6.1 by a program |
| HE-AAC | The core's frame, with no SBR data | ffmpeg, dash.js and Shaka Player, once, on a recording of version 1. No encoder was at hand for a lasting test |
| AC-3 | No mantissas and no dither, padded to the stream's bit rate. The log holds only the length of the padding | ffmpeg, which also checks the CRCs: mono, stereo at 44.1 kHz, and 5.1 |
| E-AC-3 of one substream | The same, in the smallest frame | ffmpeg: mono, stereo and 5.1 |
| Opus | CELT's silence flag, for each stream | ffmpeg: stereo and 5.1 |
| `cenc` and `cbcs` | The clear frames, in a `seig` sample group whose `isProtected` is zero (ISO 23001-7) | dash.js and Shaka Player in Chromium, with ClearKey |

All but HE-AAC are in `tests/end_to_end/silence.test.mjs`, and each case fails without the change. Widevine, PlayReady, FairPlay and hardware decoders were not tried.

Other ways to make encrypted silence were not built. A second, clear sample entry exists only if the packager wrote a clear lead. A sample that is encrypted with no protected bytes needs a key for its key id, and sound may not have subsamples.

**A wrong assumption:** that the stream's codec and channels tell the frame. AAC with a program takes its count of channels from the sample entry, which need not be true. Where that said 2, it would have got a stereo frame.

**What failed:** a frame for every track took a real `Reading` of pictures with 5.1 sound to 175 bytes. Only sound that is alone keeps it.

## What is left

- Sound in MPEG-TS, or encrypted whole, keeps its gaps. DASH has neither.
- So does sound of any other codec. A frame of AC-4, xHE-AAC or Atmos depends on much of the encoder's configuration, and no encoder was at hand to check one against. MP3 and FLAC could be done, and are rare in DASH. DASH passes over a gap that ends in a video segment's first half, and lacks the other pictures (`dash-without-sound`).
- A period that begins in silence states 64 kbit/s for each channel, as no segment tells the real rate.
- Gaps that earlier releases stored stay gaps.
