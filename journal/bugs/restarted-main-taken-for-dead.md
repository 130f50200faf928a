# A restarted main was taken for dead before its first video was due

**Found by:** the review of release 5c03064.

**How it showed.** Video had 6 s and audio 2 s. The main restarted beside a live backup. Its first audio went on air, and 2.8 s later the backup took over.

**Cause.** The run's deadline came from the feed of its first segment, which may be audio or subtitles. For the same reason an event could end between a
waiting run's first audio and its first video, which lost that audio.

**Fix.** The deadline comes from the variants' target duration. A run that has sent only audio counts as alive for its first 10 s.

**Test.** `Alignment.ARestartedMainIsGivenTheTimeForItsFirstVideo`, and a seed of `RareVariedBroadcasts`. It failed without the fix.

**Cost.** A restarted main that sends only audio keeps the air for one video segment.
