# Takeovers between locked encoders lost up to 10 s

**Found by** an independent tester (a model), who compared what viewers got with the source.

| Case | Viewers | Cause |
|---|---|---|
| The feed had a hole of 8 s, up to 30 s earlier | Waited 10 s, and lost 8 s | The two runs were related by the standby's oldest entry. Run time leaves a hole out, and timestamps do not |
| Two ffmpegs shared their dates, and one began 10 s later | Waited 12 s, and lost 10 s | Dates counted only without timestamps, and readable media always has those |
| Sound was cut 1.3 s after the pictures | DASH lost that sound | A segment was listed in both periods only if their init segments were equal. Shaka Packager's hold the second at which it began |

## The fix

`locked_clock.cc` relates the runs by the standby's entry that is nearest to the last one on air. If the standby alone has lost that time, it goes on with its next entry.

**Which clock is shared** has to be guessed, as the setting promises only that one is. Locked encoders cut at the same frames, so a shared clock fits the cuts. But ffmpeg begins its timestamps anew at a key frame, so those fit them too, a whole number of segments off.

| Rule | Result |
|---|---|
| Dates if there are any | Not built. Encoders that share timestamps may each date them by their own clock |
| The clock that agrees with the arrivals | Not built. A backup may be up to 30 s ahead or behind |
| Dates if they fit the cuts, and the timestamps either do not, or began at the same value in both runs | Chosen |

That rule joined some encoders by the wrong clock, so [their arrivals now count too](locked-by-the-wrong-clock.md).

**In DASH,** the new period now begins with the old source's last sound if the timestamps run on, and the codec, rate, channels, track and edit list are equal. That changes an MPD's text, so it needs level 3.
Encrypted sound is not shared, as its init segment holds the key's id and IV. Two encoders may choose different IVs, and sound under the wrong one could stop a player. That stays open, as `encrypted-sound-at-a-takeover`.
The timeline would have to store each init segment's checksum without its times, which was not tried.

**Tests.** `LockedTakeovers.*` and `StraddledTakeovers.LeaveDashNoSoundToLose`. On real processes all three cases then lost nothing, and the first two waited 2.9 s (one run each).
