# Lining renditions up

This is the design of 0.2.0. [Placing by media time](ingest-placement.md) replaced it.

Ingest lined renditions up by sequence number, by the longest segment so far and by arrival, and then kept that guess. It read neither their dates nor their
count of discontinuities. Ten of the bugs in this folder have that root.

## Options

| Option | Result |
|---|---|
| One small fix for each symptom | Built first. Wrong broadcasts among 2,400 varied ones fell from 131 to 41. |
| Drop rows and families, and let each track walk through media time alone | Reasoned only. Takeovers, ends and stored notes all speak of rows, and live events must go on through an upgrade. |
| Read the segments' own timestamps | Reasoned only. It fails for encrypted segments and for subtitles. |
| **Keep rows, and replace each guess by what the packager says** | Chosen. See the figures below. |

## The rules

- `placing.cc`: a segment's place comes from the lengths before it, else from its date, else from its arrival. A feed remembers that it has only the last.
- `breaks.cc`: a period begins when a row is made for a tagged segment. Each other family enters it at its own next tag. Time decides only for a family that has
  missed the tag or has none, and near the break the packager's `DISCONTINUITY-SEQUENCE` decides. A family that was placed by arrival takes the period's time there.
- `families.cc`: a new variant begins in its ladder's family. Equal numbers are trusted if dates agree, or if the playlists come less than a segment apart.
- `regrouping.cc`: a split copies the family. Variants leave audio together, so they never have to be merged again. A standby is checked before it has rows.
- `rows.cc`: a family leaves a period only when it has something for the next, or is overdue.

## What cannot be known

Take a variant with no dates whose segment 0 comes 8 s after the others'. It may lag by 8 s, or have begun 8 s late: the requests are the same.
It keeps its numbers and is *doubted*, so nothing is spliced with it. It is trusted once a playlist of it comes as early as the others', which one that began late
cannot do. It leaves the family if its discontinuities fall elsewhere. The cost is a gap instead of a stand-in, for one that does lag.

Below one segment the same holds for any lag: a variant that began one segment late and is also that much quicker looks level. Under three quarters of a segment,
equal numbers are taken at their word, as encoders of one ladder often differ by that much. `Joiners.AnUndatedVariantThatBeganLateIsToldFromOneThatLags` plays the twins.

Doubt also stops lowering. A tester of the core saw it after a restart: the low variant's first segment was 1.55 s late, so the top one was listed above a ceiling until the second came.
Had the low one begun a segment later, which sends the same until then, lowering would have shown every moment 2 s early. An expected failure in `Joiners.*` shows it.

A doubted rendition that did begin late is listed as if it lagged. So at a restart or takeover it may get gaps, lose a segment, or have a discontinuity too many. And one that stops
ends its event short of the others, as nothing may stand in for it. Placing it by arrival would do the same to the twin that lags.

## Wrong guesses

- **Doubt can be a family number of its own,** which would have worked in format 3. The rough broadcasts demand one family through stalls, in which first playlists
  are often seconds late: 78 of 1,400 failed. It is a field of the placement instead, and needs format 4.
- **Any rendition that is behind will bring the segment that the leader lost.** In a stall it often loses it too, which left rows with no segment in 10 of 7,500 rough
  broadcasts. Only one that has lagged at its own pace for three playlists is counted on.
- **The track that leaves is the only one that needs mending.** The one left behind kept the leavers' positions, and lost its first segments.

## The property test

`Named/Varied.*` plays broadcasts of 90 s with up to 29 features, and judges the playlists' text and the replies. Three things in its first draft were wrong:

- It gave one date range two start dates, one for audio and one for video, which no packager may.
- It took a run to have stayed on air while another had been on air with gaps only, and so demanded audio of both.
- It demanded that audio and video of one moment have one discontinuity number even where the run had left the air between the two.

Two more things were put right later. It excused an extra discontinuity in any broadcast with a lost upload or a `switch`, and now only where two switches lie between.
And its viewer looks every 5 s, so in a window of 20 s it missed a gap that the playlist had listed. It now also looks whenever a gap is new, and any entry that it misses is a fault.
It also took a run to have stayed on air through an ad's discontinuity, where the audio showed that another had been on air. It now looks at every rendition.
