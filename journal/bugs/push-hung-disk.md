# A hung disk under push's spool stopped the stream

**Found** by an independent tester (a model) of the clients. With the file system frozen for 15 s, no segment was listed for 16 s, and push said nothing.

**Cause.** Push wrote and removed the spool's files on its only loop.

**Fix.** A thread writes them. Never waiting for it would let a kill lose uploads that the encoder takes for delivered, even on a sound disk.
A limit for each write would let a slow disk take all of the loop's time. So the loop waits for 100 ms of each second at most, and warns when the disk is 2 s behind.

**What is left.** Push's start and exit still wait for the disk. Uploads that it has not written yet are lost if it is killed.

**Test.** `BackgroundBacklog.ReportsAHungDiskAndLaterWritesOnlyWhatIsStillUndelivered`.
