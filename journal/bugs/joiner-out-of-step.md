# A variant that joined at a restart stayed out of step with its ladder

**Found by** `simulate_ingest`, and listed under `changes-at-once`. Both need a restart that meets lost or held uploads.

| Seed of `numbered` | Cause | Fix |
|---|---|---|
| `bad_link` 81000014 | The joiner was numbered by a variant that was two periods behind, and had yet to list the one between | A track that has the very slot counts first |
| `storm` 33 | The joiner came first, and got a family of its own. The variant after it then cut its gaps by its usual length, and never matched | At that run's start, or after a gap, it cuts its slot like the joiner's |

**Tried.** The second rule everywhere. In `fixed_number/stall` 24000085 an older start's segment then stood in after a newer one's: there, another family means that the times disagree.

**Traced, and [mended later](seeds-without-a-twin.md).** In `stall` 65 the video's gap is listed for audio's later time, where all tracks have one. In `backup` 82000064 subtitles enter the backup's period at a switch, and the main's last ones come 0.2 s later.

**Test.** `BroadcastsThatWentWrong.HaveNoFinding`.
