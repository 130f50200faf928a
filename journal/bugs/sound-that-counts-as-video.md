# Opus sound counted as video

**Found by** an independent tester (a model), on real processes.

**How it showed.** With Opus from ffmpeg 5.1, a main encoder whose pictures had stopped stayed on air, and viewers got no picture for the 32 s that were watched. When 20 s of sound were lost, its playlist waited 21 s.

**Cause.** That ffmpeg lists the sound as a variant too, with no `CODECS`. Only codecs told sound from video, so it showed the source as healthy, and got no filler.

**Fix.** A variant is sound if the master also names it as an audio rendition, and its media is sound. Before any media has been read, the lack of `CODECS` decides. The master alone would not do, as it may name a muxed variant as an audio rendition. Both waits are now 5 s.

**Test.** `SoundAsAVariant.*`.

**Cost.** Nothing stands in for such a variant, as its ladder does not tell languages apart. It gets silence.
