# Uploads of one name took memory by their square

**Found by:** the review of release 5c03064.

**How it showed.** One byte, sent 10,000 times without waiting for replies, grew an origin by up to 1.7 GB and held another channel for up to 11 s.

**Cause.** Each upload was linked to every earlier one of its path, and `max_buffered` did not count the links.

**Fix.** It waits only for the newest, which waits for the one before. A channel also has only 128 KiB of facts on their way to the leader.

**Test.** `Bounds.UploadsOfOneNameEachWaitForOneOther`, `Bounds.AChannelHasFewFactsInTheLineToTheProposer`.

**Cost.** None.
