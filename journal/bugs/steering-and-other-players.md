# Steering assumed the players that we test

An independent tester (a model) read ExoPlayer's source and RFC 8216bis against our masters.

| Assumed | True | Now |
|---|---|---|
| A player tells renditions apart by their group | ExoPlayer 1.11 goes by format, name and stable id. It refused a steered master with "English" at two bit rates | Under steering each rendition has a `STABLE-RENDITION-ID`, unless the packager gave one. Variants get `STABLE-VARIANT-ID`, as two with equal attributes would fail likewise |
| `_HLS_pathway` is bare | The specification puts it in quotes. Such a player was sent home from its backup by 200 of 200 answers | Quotes and percent-escapes are removed |
| An I-frame variant needs no `VIDEO-RANGE` | Without it, HDR is declared as SDR | Each range has its own I-frame variant |

No whole ExoPlayer was run.
