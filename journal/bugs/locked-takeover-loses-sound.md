# A locked takeover lost sound that the backup had

**Found by:** an independent tester (a model), on real processes, in three of three runs.

**How it showed.** With low latency and `locked_encoders`, the main died after a segment's last chunk of pictures, and before its last chunk of sound. The sound was listed with 1.5 s, and the backup began at the next segment. 0.5.0 repeated the segment, and lost nothing.

**Cause.** There were two.

- [An earlier fix](low-latency-beside-tags.md) lets a locked backup begin after a segment that viewers have had whole as parts. It looked only at the variant that had most, so another variant could lose its last parts too.
- At a takeover, a track passes over a segment if it has listed more than half of that time. That suits encoders that cut at different frames, but not a torn segment. So sound that was over 1 s ahead of its pictures lost its rest even without that fix. The simulation showed this while we looked for the same mistake elsewhere.

**Fix.** The backup begins after the segment only if no rendition's parts stop short of its end. And after a torn segment, a track takes the locked backup's segment that reaches beyond it.

The second rule alone would have lost no sound either, but would have left the sound's playlist 1.5 s longer than the pictures'. With both, it is 0.5 s shorter.

**A wrong guess.** We first told the torn segment's counterpart by its place: it had to begin the torn length before the track's end. That also fits the segment before it whenever the pictures are whole, and 2 s of old sound were repeated. It must now end after the period's start.

**Test.** `Parts.ThatADeadEncoderNeverSentComeFromALockedBackup`.

**Cost.** Such a death repeats a segment, as any other in mid-segment does. Sound that was over 1 s ahead leaves its playlist that much longer than the pictures'.
