# An MPD that holds through holes and outages

Independent testers (models) found these with real packagers and players. [Holes](holes.md) are settled at ingest. This entry has what was left to the MPD.

## No hole within a period

A hole of 0.2 s in the sound froze dash.js for over 20 s, and after a hole of 3 s ffmpeg's audio made the timeline run backwards. DASH-IF's timing model allows neither.
The MPD joined two segments only if they were within 5 ms. Now each begins where the furthest of those before it ends, whatever the step. It looks six segments back, which the state always has, so all edges write the same text.
The bytes keep their timestamps, and players bridge that.

## The depth during an outage

`timeShiftBufferDepth` grew only once the feed was back. Meanwhile Shaka Player's window left its position behind, and after 106 s it stayed frozen.

| Option | Verdict |
|---|---|
| A constant hour more | Shaka Player resumed, but the MPD would promise an hour that it does not list |
| A step for each hold-back, by the stream clock | Each step is a new version, and `publishTime` has only milliseconds to tell them apart before the next segment |
| Steps that double | Chosen: at most twenty versions, each a millisecond newer |

The step is part of the MPD's version, after the end marker, so that an end is still newer than any step.

## A date range that is stated again

A packager states a break with `PLANNED-DURATION`, and later again with its true length. An event's id came from the slot that carried the tag, so that made two events, and an ad could play twice.
The id of a date range's cue now comes from its `ID`, `START-DATE` and section. Within a period the later statement only sets the length. In a later period it is left out, while the first is still known.

## Each variant's own codec

All variants stated the highest one's profile and level, [for Shaka Player's sake](dash.md). By its source, ExoPlayer then finds that a weak decoder fits none, and stays on the lowest.
No one text serves both. A player in a web page gets the shared codec, and all others the true ones. No ExoPlayer was run.

## The first target duration

Shaka Packager's first audio segment is short, so about half of all channels began with a target of 1 s, which then rose. The first master now carries a target that fits all renditions.
A trial raised it while applying each segment. That is the kind of derivation that makes two releases disagree, so the leader decides it.

That alone cured nothing: sessions still saw a rise on 3 of 8 channels. The master waits for two segments of video, and by then the sound had brought 0.6, 2 and 2 s.
Two long ones in a row set off the event's one rise, which each playlist shows only from its next entry, and the master then left the target alone. The first test had only one segment before the master.
Now nothing rises before the first master, which says what the target is. The one rise is still to be had afterwards.

## A backlog in the live window

A takeover can list more than a window's worth at once, so that no playlist ever showed the oldest of it.

| Option | Verdict |
|---|---|
| Ingest lists a backlog slowly | [Lost segments](bugs/takeover-outruns-the-window.md) at a restart |
| Keep a segment for a time by the edge's clock | Equal versions would differ in text |
| Keep all that was added within two target durations of the newest segment | Built in c4d4f548, and taken out again. It cannot tell a backlog from a file that is uploaded faster than real time. Such a burst stayed in the window, and out of the archive, until a later segment came. Nine tests needed pauses, and four more waited in vain for a page |
| Find the pause in the slots before the backlog | Reasoned only. They may be in a page by then, and the text would depend on that |
| Go by the sender's age | Reasoned only. Encoders that upload by themselves give none |
| **As the third, but only for a slot that came late, and only by as much** | Chosen. No existing test needed a pause |

The leader writes into each entry how far its track is behind real time: the last slot's figure, plus the time since, less the new length. A slot stays in the window while it was added within two target durations of the newest one,
and less media follows it than it was behind, with those two target durations to spare. Both conditions can only turn false, so the window never steps back.

Time that was lost for good is never made up, so 2% of the time that passes is written off. A minute's loss is forgotten after 50 minutes, and a feed on time mostly stores nothing.

A window stays long until a later segment comes, and for good if the event ends as it catches up. At most 256 segments count, which bounds the state.
Sealing and expiry go by the same rule, and the MPD's depth grows by what it lists in excess.

## Gaps and the MPD's window

Sealing counted a leap's gaps as the live window, though no MPD lists them, and took away all that the MPD had. Leaving gaps out of each track's own sum would not do:
the checkpoint passes an interval once any track has lost its slots, and sound may go on while video has only gaps.
So a page that is otherwise due asks where the MPD begins, and each track keeps its slots from there. It keeps 1,024 at most, or a track of gaps alone would stop sealing for ever.
Expiry does not ask: with a `retention` of seconds, a waiting MPD still loses what has expired.
