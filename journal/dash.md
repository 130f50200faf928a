# DASH from an HLS timeline

Televisions need DASH, and there was none. The timeline is a list of slots for each track. An MPD needs two things that it lacked: one time axis for all tracks and restarts, and periods whose
start and renditions never change (DASH-IF's timing model). A period can last for days, but its first slot leaves the state within three minutes. Its start also differs by site, because of lowering.

## Where a period's start is kept

Only the last was built. The others are reasoned.

| Option | Verdict |
|---|---|
| Begin a period every 32 segments, so that its start is always in the state | A transition each minute for every viewer, and undated streams still have no axis |
| Let the first period's start slide with the window | The guidelines forbid it |
| Carry it in the URL, and renew that with `Location` | Sessions no longer share one text |
| Note a cut in every event when a ceiling changes | Each change of one site would touch all channels |
| **A checkpoint in the event, moved on when slots are trimmed or sealed** | Chosen. No new entry, and nothing for TS channels. Each lowered site costs a name and three numbers on each fMP4 channel, until its next discontinuity |

The MPD is a fold over the slots from that checkpoint (`timeline/intervals`, `timeline/periods`). Each interval is decided at a position of the log, so a late or joining rendition cannot alter a listed period,
and a site lists it once that position is released. A property test compares a timeline that forgets with one that does not, through gaps, pauses, restarts and ceilings.

Segments go by `$Number$`, which the edge maps to the checksum. Lower bytes under a higher name gave decode errors on a mock, so lowering is by periods.
An MPD does not tell which tracks are played, so the segment requests drive prefetching.

## The clock

`UTCTiming` is `direct`, and its value is the end of the newest segment. So the MPD stays a pure function, and no wall clock need be right. A player's clock is then up to one segment slow, which only adds delay.
On the mock, players froze for 0.3 to 0.4 s at a gap between periods. So periods touch, until outages add up to more than a player's buffer.

## What writing costs

Processor time for three variants and two languages in 2 s segments (`manifest/mpd_fixture.h`), four hours into an event, with its pages in memory. Three runs, on a machine with a load of about 100 on 32 cores.

| | One MPD | The five HLS playlists |
|---|---|---|
| The live 30 s | 85-87 µs, 3.4 kB | 101-106 µs, 8.1 kB |
| A replay of four hours | 29-31 ms, 133 kB | 34-57 ms, 3.3 MB |

Nearly all of the live figure is the fold, which a loop repeats when the log has moved since the last request. Replays are written off the loop. No other DASH server was timed.

## Wrong guesses

- **Wait for the tracks that were up to date when an interval's first segment came.** With Shaka Packager, French never appeared. A track that comes last in every burst is never up to date at that instant.
  One that catches up while others are waited for now counts too.
- **The guidelines' end of a live stream ends the players.** Both played to the last frame and stood there. See [below](#the-end).
- **Each variant should state its own codec.** Shaka then stayed on the lowest variant after a raise. It matches periods by codec before resolution. All variants of a set now state the highest one's,
  at the price that a device which cannot decode that may refuse them all.
- **The whole window always outlives expiry.** With no retention and a window of 8 s, the property test found an MPD one segment short.

## The end

dash.js 5.3 and Shaka Player 5.3 end only on a static MPD. We replayed one recorded broadcast, with a restart in it, from a mock that rewrote its MPD. One run of each:

| The end | dash.js | Shaka Player |
|---|---|---|
| Dynamic, with a duration and no update period | Stands on the last frame | The same |
| Static at once | Not run | Not run. Its parser shifts all periods to its seek range, but only while its duration is still infinite |
| Dynamic with a duration, and a `Location` that leads to the static MPD | Loops over the last half second | Ends if it joined after the end. Otherwise it waits for audio, which was 20 ms short |
| The same, ending 1 ms before the shortest track | Loops | Ends |
| **The same, with no `duration` on the last period** | Ends, [if it wins a race](bugs/dash-js-pauses-at-the-end.md) | Ends |

dash.js replaces the duration by the sum of the periods', if all state one. With periods that start near UTC, it then takes none for the last.
`Location` puts the two steps in order for each player, with no state or timer. The price is a static MPD whose first period is not at zero, which ISO 23009-1 allows and DASH-IF's timing model does not.

One test run had dash.js never start on an event that had ended. We blamed the load, wrongly. Moving its start point across a period's end showed the cause: at 0.01, 1 and 10 ms before the end it hung, and at 20 ms or more it played.
That period's audio ended 18 ms early. dash.js finds no audio segment there, and seeks a later one only in the same period. After an end, every newcomer had the same start point, so all would hang.
Newcomers now get the static MPD, and start at its beginning.

## Not solved

A live newcomer with dash.js can still start in such a hole. Lengthening the last `S` would change a listed segment, and by its source dash.js then never leaves the period if the change exceeds 50 ms.
Shortening the period would leave a gap, which freezes every viewer.

A lowered DASH viewer asks for the low variant, so the edge cannot tell what it would take after a raise. The controller underestimates the load that a raise brings from those viewers.
