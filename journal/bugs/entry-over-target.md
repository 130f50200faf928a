# An entry can exceed the target duration

**Found by:** the review of release 5c03064.

**How it shows.** A packager with segments of 2 s sends one of 6 s. It is listed under `EXT-X-TARGETDURATION:2`. If more follow, the tag rises once.
RFC 8216 forbids both.

**Why no fix is possible.** The tag is in a session's first playlist, before later segments exist. Whatever it says, the packager can then send a longer
segment, as ffmpeg does over a hole in its input. Only these answers are left:

| Answer | What it breaks |
|---|---|
| List it as it is, or raise the tag | RFC 8216. This is what Tidewave does. |
| Refuse it, or list gaps for it | Valid media that came in time are lost. If all segments are that long, the channel is dark. |
| Cut it in pieces | Its bytes and checksum change, and a segment need have no second key frame. |
| State a shorter length | RFC 8216 too, and the dates no longer add up. |
| End the event, and begin one with a higher tag | Every viewer's session stops, for one long segment. |

So the RFC cannot hold together with the promises on bytes, on publishing and on stalls.

## Would cutting do?

[An independent reader (a model)](../remaining-limits.md) objected that push could cut clear media before its checksum is fixed. `EXT-X-BYTERANGE` could even list pieces of the unchanged bytes.
Neither keeps the RFC. Section 6.2.1 also demands a new segment within 1.5 target durations of the last. Under a tag of 2 s that is 3 s, and a segment of 6 s arrives after 6 s.
Until then there is nothing to list but gaps, which would take the place of its media. So pieces would trade one breach for another, and come no sooner. The later ones would also lack a key frame, where players start and switch.

| Other idea | Why not |
|---|---|
| Cut only segments of up to 1.5 target durations, or those that come in chunks | It keeps the RFC for those. It needs clear media, several numbers for one segment in every variant, and leaves all longer segments. Not built |
| Never raise the tag | One breach fewer, but ExoPlayer gives up after 3.5 target durations without news |
| Raise it only for new sessions | Those that play keep both the breach and that failure |
| Begin with a margin | It bounds nothing, and each second of the tag puts every viewer 3 s further behind |

The event begins with the packager's own tag. So this needs a packager that breaks the RFC itself, or a backup or restart with longer segments.

## Would `split_by_time` do, in the recipes that copy video?

It keeps the lengths, but ffmpeg then cuts by the clock and no longer at key frames. These are 120 s of each feed, with ffmpeg 5.1:

| Feed | Longest entry, without and with it | Segments that begin with no key frame, with it |
|---|---|---|
| 25 frames a second, a key frame every 2 s | 2 s, 2 s | 0 of 60 |
| 29.97, every 60 frames | 2.002 s, 2.002 s | 54 of 60 |
| The same with B-frames | 2.002 s, 2.035 s | 43 of 60 |
| 25, every 7 s | 7 s, 2.08 s | 51 of 60 |

So it spoils a correct feed at 29.97. Newcomers, takeovers and DASH all begin at a segment's first picture. The recipes stay without it, and the manual says why.

## The remedy

Give all encoders the same fixed interval between key frames. If you cannot, as when a file is passed through, set the channel's `target_duration` to the longest segment before the event. Players then stay three times that behind.
`status` names an entry that exceeds the tag, and both remedies.

**Tests.** `Entries.NoneExceedsTheTargetDurationWhichNeverChanges`, which is expected to fail, and `Entries.NoneExceedsATargetDurationThatIsSetToTheLongest`.
