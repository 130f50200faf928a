# After `end`, an unnamed encoder that numbers from the clock stays refused

**Found by:** a tester of the operator's tools, with real ffmpeg. Release 5c03064 does the same. **Open,** as `clock-numbers-stay-ended`.

**How it shows.** With `-hls_time 1 -hls_start_number_source epoch` and no name in the URL, every restart after `tidewave end` gets 409: 2 of 2. With 2 s segments the numbers jump, and a new event begins.

**Cause.** An end must hold against an encoder that was only cut off. So a new unnamed run is barred if the ended process could have counted to its numbers, and these keep exactly that pace.

**Not tried.** A restart's first playlist has one segment, where a running encoder's window is full. Notes do not keep the window's length, and a packager that empties its window without restarting would then get past an end.
The refusal is visible and loses nothing that was acknowledged, so only its text was changed: it now names `tidewave allow`.

**Test.** `Runs.AnUnnamedRestartThatNumbersFromTheClockBeginsAnEventAfterAnOperatorsEnd`, expected to fail.

## More restarts stay refused

A tester of [the fix for ends that lapsed](end-lapses.md) found that it costs more than rings of names. It stays, as an end that does not hold is worse than a refusal that names its remedy.

| Unnamed restart after `end` | Refused now | Before that fix | On 5c03064 |
|---|---|---|---|
| ffmpeg with `epoch` and segments of 3 and 1 s, whose first playlist is lost | 6 of 6 | 0 of 3 | 0 of 3 |
| A scripted packager that reads its playlist back | 20 of 24 | 12 of 24 | 0 of 24 |

`Runs.AnUnnamedRestartThatReadsItsPlaylistBackBeginsAnEventAfterAnOperatorsEnd` is expected to fail too.
