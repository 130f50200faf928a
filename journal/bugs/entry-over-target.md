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

So the RFC cannot hold together with the promises on bytes, on publishing and on stalls. An operator who knows the longest segment can set
`target_duration` to it, and `status` names each entry that exceeds the tag.

**Test.** `Entries.NoneExceedsTheTargetDurationWhichNeverChanges`, which is expected to fail.
