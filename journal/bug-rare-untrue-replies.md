# Rare untrue replies in rough broadcasts

**Found by:** the simulator's last sweep, of 35,700 unnamed and 12,000 named broadcasts from seed 940000000. **Open,** as `rare-untrue-replies`. None was traced, and no fix was tried.

| Setting and seed | What the oracle says | On d0976cb, with the same oracle |
|---|---|---|
| Named `outage` 940000040, 940001121, 940001236 | "Too late" for segments that were published | Right. But 2 of its first 3,000 seeds fail in this way, against these 3 of 1,500 |
| Unnamed `backup` 940000850 | The same | Right |
| Unnamed `outage` 940003175, `badlink` 940002575 | The same | The same |
| Unnamed `diverged` 940001534 | A 200 for a segment that was not published | The same |
| Named `backup` 940000792 | A takeover with media from over a segment before the last | The same |

The counts are too small to say whether the first kind has become more frequent. It costs no segment. The oracle has looked for it only since [a like bug](bug-refused-while-waiting.md) was fixed.

**Test.** `RareBroadcasts.RepliesAreTrueAndSwitchesAreFresh`, expected to fail.
