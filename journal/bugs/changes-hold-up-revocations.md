# One channel's changing settings held up every channel's revocations

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed.** While one channel changed over 20 times a second and had a revocation waiting, other channels' revocations at that origin got no reply and had no effect, for 24 s.

**Cause.** A regression of 9db901e2. One batch held all channels, took its settings' versions 100 ms before it was submitted, and was queued again whole if any was old.

**Fix.** Requests are judged again at the moment of submission. After a conflict the changed channel goes alone, at once, and gets 503 after 10 s.

**Test.** `StaleSettings.OneChannelsChangesHoldUpNoRevocation`.

**Cost.** Each request is read twice.
