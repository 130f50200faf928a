# A file that a killed origin had not synced stayed so for over 30 s

**How it showed.** An independent tester (a model) ran `simulate --set-aside`. In one of 600 seeds an origin said that it missed no copy, but 30 s after its return a power cut would have taken a segment from it.
Setting aside has no part in this, and the other two origins had the segment.

**Cause.** A process can be killed between writing a file and syncing it, so the scrub syncs each file from before the start. It skipped a file if four syncs were under way.
Its reads come in a burst four times a second, so it synced only about 16 files a second, however quick the disk. With 2,000 files, pass after pass skipped the same one.

**Fix.** Up to 250 files, or 16 MiB, wait for their sync. A file is left for the next pass only when the disk is really behind. `Repaired.FilesThatAKilledProcess*` shows it.

**What is left.** A large store still takes as long as its disk needs to sync every file, four at a time. On a real machine the kernel has written such a file within about 30 s anyway.
Until then the origin can count as repaired, which is the known issue `repaired-before-synced`. Two cures were weighed, and neither was built or measured.
One `syncfs` at the start also waits for every other writer on that file system. Counting each file as missing until its own sync would make a large store's restart as slow as its disk's syncs.
