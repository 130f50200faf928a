# ffmpeg could not play DASH

**Found** by an independent tester (a model) that followed the manual. Its init segment got 404.

**Cause.** ffmpeg resolves URLs against `manifest.mpd`, and not against the session's URL to which that redirects.

**Fix.** ffmpeg gets the session's folder as a `BaseURL`. Other players still share one text.

**Test.** `Dash.FfmpegIsToldTheSessionsFolder`.
