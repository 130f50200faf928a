# DASH left out seconds between the video's discontinuity and the audio's

**Found** by an independent tester (a model) of the clients. With audio segments of 6 s, up to 8 s were missing, and clips there got 404 or began without sound.

**Cause.** [An earlier fix](dash-clear-lead.md) took an audio segment from beyond the tag for one interval only.

**Fix.** The segment stays in reach for as long as it lasts. If no segment from the video's side of the tag has that time, it counts if both its timestamps and its date agree with the video's.
Where the timestamps begin again, a period cannot hold both, and the time is still left out.

**Test.** `Mpd.LongAudioSegmentsCostNoTimeBetweenUnequalDiscontinuities`. The tester left no script, so this was not rerun on the real programs.

## Clips

That fix was expected to mend clips too, but 6 of 28 were still short or mute. `ClipFinder` orders slots by discontinuity sequence, so a clip that began or ended between the two tags never held the audio segment.

**Fix.** A clip takes up to 15 s from beyond a track's discontinuity, if the track's timestamps and init segment run on there.
HLS players align renditions by that sequence, and the video has no segment in it. So the clip puts those segments in the video's sequence and leaves the tag out, which unbroken timestamps allow.
Without dates, the times of publication now stand in for them, to within half the audio segment.

A first version took only one segment, which is too few where audio is cut more often than video. A second also moved the end of a clip back, and took entries from a playlist. `UnevenBroadcasts`, now run with unbroken timestamps too, showed both.

Real players played six such clips, with 2 s video and 6 s audio, once each. Four were fMP4, and two MPEG-TS.

| All pictures were shown, and there was sound | Before | After |
|---|---|---|
| hls.js | 3 of 6, whose audio playlists were short | 6 of 6 |
| Shaka Player, HLS | 0 of 6 | 4 of 6. On MPEG-TS it stopped 0.8 s early |
| Shaka Player and dash.js, DASH | 0 of 8 | 8 of 8 |

The same clips with no discontinuity played just as these do now. In both, Shaka Player reported no end in HLS if the audio playlist began before the video's.

**Tests.** `Mpd.ClipsBetweenUnequalDiscontinuitiesAreWhole` and `ClipPlaylists.BetweenUnequalDiscontinuities...`.

**Cost.** Those segments' discontinuity sequence differs between the clip and the live playlist. The time was not measured. It searches up to three more times near each end of a track that is cut unlike the video.
