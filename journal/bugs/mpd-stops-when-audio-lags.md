# The MPD stopped for good once audio had been 6 s late

**Found** by an independent tester (a model) of playback. HLS listed everything.

**Cause.** After one missed deadline a track was waited for only if it had reached an interval's start, which one that lags never has.

**Fix.** Audio that the master offers is always waited for, as long as ingest lets it lag.

**Test.** `Mpd.GoesOnWithSoundThatLagsFarBehind`.

**Cost.** A language that lags delays the MPD for viewers of the others.

**Left.** That delay can outlast their buffers, as a second reader (a model) pointed out. It is `mpd-waits-for-audio`, with `Mpd.GoesOnWhileOneLanguageLags` as its expected failure.
All viewers share the periods, so going on would leave the late language out of that time for good, also in replays. That was not built.
