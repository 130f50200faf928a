# The session log left out replies that had arrived whole

**Found by** an independent tester (a model), in 3 of 95 recorded sessions. It came with the fix for replies that are broken off, and was never released.

**The causes.** What was unacknowledged at a reset counted as lost. But a client that has read a reply puts off its acknowledgement, and the reset overtakes that. And under TLS the lost bytes included what TLS adds, which was then taken from the reply before.

**The fix.** If all was sent, and at most two packets are unacknowledged, they count as delivered: RFC 9293 lets a receiver wait no longer. TLS's overhead is taken off the lost bytes, rounded up.
The edge cannot tell those two packets from two that were lost, so a broken reply can now count up to 3 KB too much.

**Test.** `CountWholeIfAResetOvertakesTheLastAcknowledgement`, which fails without the fix. The overhead of TLS was checked only with the tester's script.
