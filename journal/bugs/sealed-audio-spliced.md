# Encrypted packed audio was spliced unchecked

**Found by:** the review of release 5c03064.

**How it showed.** By reading: mono at 24 kHz could stand in for stereo at 48 kHz, if both were packed audio under AES-128.

**Cause.** The origin decrypts without the IV, which spoils the first block. Packed audio has the size of its ID3 tag there, so it counted as unknown,
and unknown as compatible.

**Fix.** The reader finds the timestamp frame that RFC 8216 demands in that tag, and walks on to the first audio frame. Such audio that still cannot
be read is spliced with nothing.

**Tests.** `SealedAudio.*`.

**Cost.** 2 KiB are decrypted with each recent key. Audio whose key the origin never saw gets gaps, and is not lowered.
