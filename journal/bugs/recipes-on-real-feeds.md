# Four of the manual's recipes failed on real feeds

**Found by:** two independent testers (models), one from public reports about other servers.

| How it showed | Cause | Fix |
|---|---|---|
| Nothing went on air if an SRT feed named a sound that it did not send. 0.4.0's recipe carried it | `-map "0:a?"` takes streams whose parameters are unknown | `-map 0:u -dn -sn` |
| Nothing was published after an SRT feed changed its PIDs | ffmpeg took them for new streams, and dropped them | `-merge_pmt_versions 1` |
| The channel stopped when an RTMP feed's timestamps went back | ffmpeg corrects jumps only in formats that may have them, and `flv` is none | `-f live_flv` |
| The lines that make one file of a saved range failed under AES-128 | ffmpeg refuses a local file that ends in `.key` | `-allowed_extensions ALL` |

**What went wrong.** The first fix for the idle sound was `-map "0:a:u?"`. It works in ffmpeg 5.1, and ffmpeg 9 refuses it on every feed. `0:a:u:?` works only in 9. `-map 0:u` works in both, with two sounds, an idle one or none.
`-map 0:u` alone then left out the pictures, for as long as the sender stayed, if they began after ffmpeg had probed the feed. A second tester (a model) found that with pictures that were 10 s late.
So `-map -0:v -map 0:v` follows it, which takes them in any case, as the output's last stream. That test failed without it.

**Tests.** `contribution-feeds.test.mjs` and `one-file.test.mjs` take their commands from the manual. The four new cases failed with the old text, and pass with ffmpeg 5.1 and 9.
The tester's script for RTMP was run as a changed copy, as it must now replace `-merge_pmt_versions` too.

**Cost.** ffmpeg refuses `-merge_pmt_versions` for another container than MPEG-TS, which the manual says. A sound that begins later is left out until ffmpeg restarts.
