# A restart's subtitles were lost if they all came before its video

**Found by:** a developer (a model), in runs of the project's own tests and tools.

**How it showed.** The test of Shaka Packager's restart failed now and then on a busy machine: 5 of 36 runs. The second process's subtitles got 200, and were never listed.

**Cause.** Reading from files, the packager sent all of its subtitles, with the same bytes as before, ahead of any video. The last of those playlists was the same as the first process's last.
It was taken for that run's window once more, so the uploads before it counted as that run's too.

**Fix.** An unnamed run that has counted up again from its start, one segment at a time, keeps the playlist with which it draws level. Its bytes are still listed only once something else proves a restart.

**Test.** `Restarts.SubtitlesThatARestartSendsAgainBeforeAnyVideoAreListed`.

**Cost.** None.
