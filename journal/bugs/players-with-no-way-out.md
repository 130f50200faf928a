# Some players stop when their site dies

**Found by** a model's reading of the manual, and shown by an independent tester (a model) of the core.

**Open,** as `players-with-no-way-out`.

**Cause.** Masters for Chromium, ffmpeg and GStreamer name no backup site, and nor does an MPD outside a browser.

**The attempt.** A trial build gave all HLS players the backups. One run, on MPEG-TS:

| Player | With backups | When its site was killed |
|---|---|---|
| ffmpeg | Played | Ended |
| `playbin` and `playbin3` | Played | Failed |
| Chromium | Played from a backup in another region, while its own site was healthy | Played on there |

So they take backups for further variants, and none failed over. The change would only undo Chromium's routing and admission. Several `BaseURL`s in an MPD were tried [only in browsers](../steering-from-silence.md).

**Test.** `SiteLoss.PlayersThatWouldOpenEveryVariantGetNoBackup`.
