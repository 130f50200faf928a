# Placing segments by media time

0.2.0 [lined renditions up](lining-up.md) with stored *rows* and *families*: guesses at which renditions were cut alike and which numbers meant one time. Each guess that proved wrong had to be
mended while segments waited on it. The known issue `changes-at-once` was the mending going wrong, and five more came from never looking at the media.

## Options

| Option | Result |
|---|---|
| Keep rows, and feed them timestamps | Reasoned only. The guesses get better, but all the mending stays, for subtitles and encrypted segments. |
| List by timestamps alone | Reasoned only. WebVTT has none, `AES-128` hides them, and each ad may begin them again. |
| **Let each track walk alone, and work families out for each slot** | Chosen. 0.2.0 had rejected it untried. |

## The design

The walker (`src/ingest/walker/`) is told of entries and their files, and sees no file name or address.

- **Run time** (`run_time.cc`) is one axis for a run's playlists. An entry that follows another begins where that ends, so the usual case needs no clock. Only a first entry, or one
  after a loss, is compared with the other playlists: by timestamps, dates, numbers or arrival, whichever comes first.
- **A track stores no position.** Its newest slot has its period and start. So nothing about it can be out of date, and a segment changes only its own playlist's note.
- **A step** (`tracks.cc`, `fillers.cc`) lists the track's own segment, or a stand-in or gap, or begins a period.
- **A family is output** (`slots.cc`): slots share one if number, period and times agree. A wrong one cannot outlast its slot.
- **Sources** (`sources.cc`) share no clock unless `locked_encoders` says so, and are otherwise compared by when their segments came.

With `sources`, a better source takes the air back, as a slate would otherwise stay on for good. It must first send for 10 s, or an encoder in a crash loop would cost a discontinuity
at each turn. A locked takeover keeps its discontinuity, since continuity counters and init segments may differ.

## What was measured

Real players were tried first, as the design was only reasoned. hls.js, Shaka Player, Chromium, ffmpeg and GStreamer passed the existing tests unchanged: lowering, lost audio, both kinds of restart, joining and the end.

| On 0.2.0's varied broadcasts, 400 seeds | With any fault |
|---|---|
| The first version | 19 |
| After the first three corrections below, and smaller ones | 1 |

That suite then gave way to the [one generator](random-packager.md). Its restarts that read their playlist back were the hardest for the walker:

| 200 seeds, 7,223 segments | Wrong broadcasts | Lost segments |
|---|---|---|
| Run time skips every pause | 14 | 37 |
| It skips only what another rendition has had | 7 | 17 |
| And a tag finds its period by the packager's count | 4 | 4 |
| But after a pause of all renditions, they go on together | 2 | 0 |

What is left are crash loops in which renditions lack different segments, mostly with neither timestamps nor dates. On 300 other seeds 5 were wrong, where 0.2.0 had none.

In a simulated broadcast of four renditions the walker took 4% of the processor time, and all of deciding 25%.

## Wrong guesses

- **A switch can open its period at once, for a segment yet to come.** If that segment never came, audio had already entered the period. Now the source on air holds its next segment until the other has one.
- **One target duration serves for both waits.** A source is silent by what viewers were told, but a track must wait as long as its playlist says, or 10 s subtitles are replaced by gaps.
- **A track that has listed too much can skip a whole segment.** That lost audio at takeovers. Only one that lies across a period's start may be skipped.
- **An equal timestamp is the same moment.** Every ad has the same ones, and joiners were put in an earlier ad. Timestamps are now never compared across a counted discontinuity, and at a tag they only refine.
- **The walker needs no time but the decision's.** A playlist that was held up made a dead backup look fresh. It is told when each playlist reached an origin.
- **Every step makes progress.** Erratic packagers made a track open the same empty period for ever. Such a period can now only move forward.
- **A playlist that no master names, after 7 s of silence, has been renamed.** On a bad link it was only held up, and the event ended. It must also go on.

## The tail: renditions that are out of step

106,628 numbered and pushed broadcasts from seed 7,000,001 had 38 wrong listings, 46 untrue replies and 88 lost segments. Tracing them gave these causes.
Most had one root: an arrival time was believed though better evidence was at hand, or about to come. `OutOfStep.*` and the seeds in `packager_test.cc` test them.

| Cause | Seed | Fix |
|---|---|---|
| A held tag was taken for a restart that reads its playlists back, so an ad was listed twice | `push/storm` 7001673 | No restart hides in a run of `push`, or of a source that has been seen to number its starts |
| A joiner was listed in a period that the video's next segment showed to be over | `own_numbers` 7000132 | It waits until the others have reached its start, or stop |
| A joiner's timestamps matched nothing yet, or were over half a segment from its arrival | `own_numbers` 7000450, 7000614 | It is placed once the others have shown that time |
| A first playlist that was held for over 10 s passed for a late start | `push/stall` 7000085, `stall` 7002282 | It cannot have begun beyond what the others have brought, and its backlog dates it |
| A backlog's oldest entry was dated by its own playlist | `outage` 7001629 | The later entries date it |
| A joiner that was quicker than the video moved an ad's start forward | `joiners` 7001587 | A tag in doubt gets the later of its two times |
| Variants began a restart with different numbers of segments from before its start | `outage` 1000223 | At most one is taken, and siblings take the same |
| A tag replaced a period in which audio was about to list | `storm` 7001485 | Segments go first in a new period too |
| Declared gaps were not counted when an undated variant came back | `all_at_once` 7001945 | They are |
| A late segment overlapped a gap, and shifted all after it | `push/storm` 7001854 | It is refused |
| One held playlist that no master named ended the event | `stall` 1000083 | It must come at two separate times |
| A switch took a segment that was older than those held back for it | `all_at_once` 7001880 | It is compared with those |
| A restart dropped segments that waited behind a lost one | `stall` 7000266, `outage` 7000629 | They are listed first |
| "Another encoder" was blamed for the end marker of a later start (most untrue replies) | `bad_link` 1000292 | The reply says "another run's end marker" |

**Tried, and taken back.** Refusing every segment that overlaps a gap lost 6 s of audio that was long but on time (`Crashes.TwoLanguagesThatEachHaveOneLongSegmentGoOn`). Only late ones are refused.

**The oracle was wrong twice,** about which of two runs with the same bytes an entry was (`storm` 7001186 and 7003145).

**A wrong guess: only a numbered run's master can be known to be its own.** So an opaque restart with one size more put video into the old audio track. But a master that comes
after the last run's last playlist, and is followed by a restart, is that restart's. It is now held until a run goes on.

### A second pass

Three of the seeds that were left had been called undecidable. That was a wrong guess: writing their twins showed that each had evidence which was not being used.
Each row has a test that failed before its fix. Seeds from 13,000,001 were found by sweeps made along the way.

| Cause | Seed, numbered | Fix |
|---|---|---|
| Numbers were taken from a feed that is cut otherwise, as one of its segments happened to be as long | `joiners` 11000776, 13001852, `storm` 11000972 | Its nearest number must be as long. From further off, its target duration must agree too |
| A segment from before an ad matched the ad's timestamps | `storm` 11001037, 13000219, 13001840 | The earlier period's clock counts as much. Dates, or else its own next tag and its arrival, choose |
| In a first run, a held tag passed for a restart | `storm` 11001111 | It waits up to 2.5 s for another rendition's next entry, which has a tag only after a restart |
| A dead run's held playlist took the air | `takeovers` 11001663 | Its siblings' playlists date it, and a silent run does not replace one that still sends |
| Held video was listed behind a gap, though a backup had gone on from before that gap | `takeovers` 1000048 | It is refused. Starting the backup later was tried first, and lost video where the main's had stopped |
| The held tag of a doubted feed began its period late, and the video got a gap | `storm` 13001029 | The entry before dates it, and no time is skipped that no track has |
| A joiner's segment from before a tag was listed after it | `storm` 13001629, `joiners` 13001852 | Its own next tag shows the period |
| A joiner and a hole waited 10 s for each other, and a restart then dropped all that had come | `stall` 13000474 | The hole ends where the joiner begins |
| A switch guessed the length of a segment that had come, and left out 4 s of audio | `all_at_once` 7001880 | It reads that length |
| A backlog that came newest first gave one origin a false clock offset | `outage` 11001245 | A run's first date moves with its beginning |
| "Waiting for" a joiner's newest file, while an older one had come and was not published | `hidden_proxy` 1000188 | The reply waits |

The oracle counted an ad's upload after a `retention` of 20 s had deleted it. It now drops an upload only if its retention is over, the timeline lacks its bytes, and no playlist showed it as an ad.

**Not built:** letting audio leave a source exactly where its video does. Audio is published before its video exists, so at a switch it is often ahead. If it then also followed the video to its end,
that lead would add up from switch to switch. This was only reasoned.

## What cannot be known

`PlacementTwins.*` has twins for a joiner at a tag, and the last three cases here.

**A late tag in a silent run.** One variant has gone past a tag and fallen silent, and then another's tag comes. It is the same ad's, held up, or that of a restart which reads its playlists back. Only the first variant's next entry differs, and that
can come after any wait. Dates settle it, and so does a number in the URL, as [one number is one process](holes.md#one-number-is-one-process).

**A joiner with no clock at a tag.** Half a second of audio that comes 1 s after an ad began is the programme's last and 1 s late, or the ad's and prompt. Its next entry tells, so [it waits for that](ingest-numbered-runs.md#the-seeds). Only one that never sends another is still a guess.

**Unreadable media.** Take a variant with no timestamps or dates whose segment 0 comes 1.2 s after the others'. It lags by that, or began a segment later and is 0.8 s quicker. Both send the same requests
at the same times, and `Joiners.AnUndatedVariantThatBeganLateIsToldFromOneThatLags` plays both. Likewise, opaque segments of another codec look like those of a restart that sends no master, and opaque
audio looks like the only playlist of a radio channel. `Timestamps.*` shows each of these right once the bytes can be read.
Waiting does not help with those two. The restart with the same codec must be published within 1 s, and the radio channel must be offered at some time. Whatever the wait, the master can come just after it.

**Late video and dead video.** At the deadline both have sent nothing. Waiting longer spares the first and stalls the viewers of the second. Unlocked encoders share no clock, so a backup's lag cannot be measured either.
`LateOrStopped.*` has a twin for each of the two known cases, which sends the same up to the decision and needs the opposite one.

**A silent rendition and a dead one.** Audio or subtitles that have sent nothing for their target duration and 2.5 s get gaps, or viewers would stall on a dead one. If a longer or differently cut segment then comes, its time is taken.
It is refused with 409 if it is late or over half covered. Otherwise it is listed, and the playlist's lengths add up to that much more than the media.

**A silent source at an end.** A source that is overdue when another's end marker falls due has sent what a dead one has, and for that the event must end. If it comes back, it gets 409 under clause 8.

**A run's last segment at a restart.** The next run's first segment must be published within 1 s. Until then, a run whose last segment is held up has sent the same as one that died before it.

**Where a source that leaves the air will cut next.** Its last segments are still being made when the other source's are due. Each rendition therefore changes over at its own nearest cut, by its usual length, and so that its lengths add up to the others'.
It waits 0.8 s after the video for a segment that is cut short. After that it can leave out the old source's last segment where the video has one. The new source covers that time, and the reply says "standby", or is 409.
