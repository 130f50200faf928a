# Listing one variant's segments in another's playlist

The problem: lowering and stand-ins put a lower variant's segment into a playlist with no discontinuity. All six players that we run took that,
but our ladders all came from one ffmpeg with one audio setting. ExoPlayer keeps its extractor while the playlist, the init segment and the
discontinuity number stay the same (`HlsMediaChunk`). `TsExtractor` maps PIDs once, and `AdtsReader` writes its format once. So other PIDs give no
samples, and 24 kHz mono is played as 48 kHz stereo.

| Option | Outcome |
|---|---|
| Mark each change with a discontinuity | Reasoned only. Every playlist of the site needs one at the same media time, audio and subtitles too, and those may be cut at other times. A stand-in would need one in every site. Shaka Player's faults at discontinuities (players.md) would come with each change of ceiling. |
| Rewrite PIDs at the edge | Reasoned only. It breaks the published checksum, and cannot mend audio. |
| Trust the master | It says nothing of PIDs, sample rate or channels. |
| **Read the headers, and splice only equals** | Chosen. A ladder with HE-AAC at the bottom is lowered to its lowest AAC-LC variant, and status says so. |

The origin reads the PMT and the first audio frame, or the init segment's sample entries, and keeps a 32-bit checksum of what it found
beside the object's digest. HE-AAC has the ADTS header of AAC-LC at half the rate, so muxed audio's `CODECS` entry counts as well. Timed ID3 and
SCTE-35 PIDs do not count: encoders often put them in one variant only, and no player needs them to go on.

## When the check is made

The first idea was to check when the ceiling is set. A restart can change one variant's settings while a site is lowered, and then the raise is
the bad splice. So each number is checked: a playlist lists another's segment only if it is like its own of that number. Then a lowered playlist has
the same series of signatures as the plain one, whatever happens.

The price is that a lowered playlist waits for both tracks, so it is as late as the plain one when the top variant is late. That wait paid for two more things:

- Markers and date ranges come from the playlist's own track. They were shared by all tracks, and a range that one track announced late changed the text of another's published version.
- A lowering step begins at a position in the timeline, and no longer at a number. Numbers of renditions that are cut at different times drift apart, by 75 an hour for 1.92 s against 2 s.

When every variant's signature changes at once, a lowered playlist may list one segment of its own before it finds its partner again.

## Encrypted segments

At first AES-128 counted as "not media", and so as compatible. That left the fault in place for every encrypted ladder.

| Case | Now |
|---|---|
| The key is uploaded | The origin tries the channel's newest 16-byte uploads as keys. CBC needs the IV for the first block only, so the first packet is dropped. That is often the PAT, so the PMT is found by its table ID. |
| That origin lacks the key, as after a restart | The track keeps its last signature. With none, as for packed audio, it goes by the master. |
| A key server | Each track gets a signature of its own, so nothing is spliced, unless `splice_encrypted` is set. |

The last costs such channels their lowering until the operator acts, and status says so. We took that over silence or wrong sound for some viewers,
which nothing would report. Comparing ciphertexts was no way out: with one key and IV, equal first blocks show equal PIDs, but nothing of the audio.

## Audio groups

Variants were alike only if they named the same audio group, although a variant with a separate group holds only video. Now groups do not
count there. The audio is left alone: a low and a high group mostly differ in just what cannot be spliced, and it is a few percent of the bytes.
