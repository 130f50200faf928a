# A packager that numbered anew was told that it was too late

**Found by** an old repro of an independent tester (a model). A packager outlives its input, and then numbers from 0 under the same run number. 0.3.0 went on behind a discontinuity.

**Cause.** That was part of [the inference](../ingest-no-inference.md). A number is now good for one start, so the refusal is meant. But where the origins had never seen the low numbers, the reply blamed lateness.

**Fix.** The reply and a critical line in `status` name clause 3 and the cure. **The channel still stays stopped** until the packager has a new number, or runs under push.

**Rejected.** Beginning a second run under the number. Each later playlist, init segment and key would have to be given to one of the two by a guess.

For the same reason, a backup that replaces its init segment under one name is closed, and does not keep an event alive. 0.3.0 took that too.

**Test.** `FixedNumber.NumbersThatBeginAgainAreRefusedWithTheCauseAndTheCure`.
