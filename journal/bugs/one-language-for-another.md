# French viewers were given English

**Found by:** a tester of the packagers, with real ffmpeg. Release 5c03064 does the same.

**How it showed.** Unless a stream is the default, ffmpeg names each audio playlist twice: in `EXT-X-MEDIA`, and as a variant with only sound. When a French upload was lost, the French playlist listed the English segment (4 of 4 runs).
With two bitrates of each language, a ceiling turned French into English with no loss at all.

**Cause.** A ladder's name was made of codecs, angle and range. All variants with only sound had one.

| Option | Outcome |
|---|---|
| Never splice a variant that is an audio rendition too | Reasoned only. A radio stream whose groups carry one programme could not be lowered |
| Add `LANGUAGE` to the name | Reasoned only. A commentary and the crowd's sound have one language, or none |
| **Add `LANGUAGE` and `NAME`** | Chosen. RFC 8216 gives corresponding members of two groups the same of both |

Muxed sound had the same fault, by reading. There only `LANGUAGE` counts, since a `NAME` that states a bitrate would split a ladder of video and stop its lowering.

**A tester of the fix** found two hand-written masters whose video could no longer be lowered: one where only some variants named the muxed language, and one whose audio rendition was the lowest video variant.
So `NAME` now counts only for variants with only sound, and muxed languages only where a master has several (`.SoundInOneLanguageSplitsNoLadderOfVideo`).

**Tests.** `Playlists.ALanguageThatIsAVariantTooDoesNotStandInForAnother` and `.ALadderKeepsToOneLanguageAndOneCommentary` failed without the fix.

**Cost.** ffmpeg gives each audio stream its own `NAME`, so those get gaps and are not lowered, like any other audio rendition.

**Limits.** A master that is already stored keeps its ladders until it is sent again. Formats 1 and 2 lower by codecs and groups alone.
