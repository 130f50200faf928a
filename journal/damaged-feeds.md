# Feeds are damaged before real packagers

**The problem.** Every generator of broadcasts wrote its own playlists, so it held only faults that someone had thought of. A real feed loses packets, and each packager misstates the loss in its own way.

**The choice.** `tests/end_to_end/damage/` sends one film by UDP to Shaka Packager and to ffmpeg, under push, with one to three holes, leaps or silences by seed, and cuts the uplink of 40% of feeds. A viewer fetches all that is listed.

- **Pictures are known by their bytes,** since ffmpeg rewrites timestamps after a leap. The film is noise of 32 by 18 pixels, so each picture's last 16 bytes are unique, in every container.
- **It runs in real time,** since undated media is timed by its uploads. It is cheap by sharing: 40 feeds on one cluster take about a minute on four cores.
- **A clip is judged by when the sender sent each picture,** within 3 s. For a dated feed the packager's date will do too, as the manual promises clips by dates.
- **Whole pictures and runs of sound are dropped.** Torn ones are not tried, nor are B-frames, DRM or low latency.

**Wrong guesses.** Shaka Packager 3.4.2 has no option that writes dates. The first judge knew dates only from the live playlist, and so took pictures at a dated clip's end for strays.

**What it found.** 0.4.0 failed 27 of seeds 1 to 40. One fault was the manual's: after 12 s without sound, ffmpeg held all pictures back by 10 s for good. `-max_interleave_delta 500000` cured that. `-dts_delta_threshold 60` as well gained nothing on ten seeds.
