# A fresh DASH clip lacked its last segment

**Found** by an independent tester (a model) that recorded clients' requests. The same static MPD then had 6 s on one edge and 8 s on another.

**Cause.** A range was over once any track had reached its end, and its text was kept under one track's version.

**Fix.** It is over once all have, and near its end its version counts every track.

**Test.** `Clips.AreOverOnlyWhenSoundThatLagsHasCome`, and `UnevenBroadcasts`, which holds each range to its earlier answers.
