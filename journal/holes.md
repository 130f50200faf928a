# Holes and leaps are settled once, at ingest

## The problem

Tidewave believed a packager's lengths, and assumed that media has no holes. A real feed loses packets, and each packager misstates the loss in its own way.
The sequencer, the MPD, clips and expiry each met that alone, so one lost datagram had a dozen symptoms. No generator damaged a feed before it was packaged, so no sweep saw any of them.

An independent tester (a model) gave 24 feeds one hole each, of 0.1 to 7.3 s. With Shaka Packager, 21 MPDs had a hole, and 7 of those a 404. With ffmpeg's fMP4, 5 ran backwards.

This is what the packagers write when 3 s are lost from 11 s on. Each cell is a first timestamp, the length of the samples, and `EXTINF` in brackets.

| | Before the hole | After it |
|---|---|---|
| Shaka Packager, video | 11.42, 4.00 (4.00). The last sample has 3.04 s | 15.42 |
| Shaka Packager, audio | 12.00, 0.43 (0.43) | 15.44: a step |
| ffmpeg fMP4, video | 10.02, 1.00 (4.00) | 11.02, 5.00 (2.00). The first sample has 3.04 s |
| ffmpeg fMP4, audio | 10.01, 1.02 (4.03) | One sample of 3.03 s (0.02). Then a segment whose first composition offset is -3.01 s |
| ffmpeg MPEG-TS | 11.42, 1.00 (4.00) | 15.42 |

## The design

1. **Push mends the bytes** (`media/mend.cc`): a long sample gets the usual length. A long *first* sample also moves to the far side of its hole, where it belongs. Later fragments, ffmpeg's offset and `sidx` follow.
2. **Origins list the media's length** (`take_true_length`), for every sender.
3. **Run time leaves out what every feed has skipped** (`start_after_step`). Each other feed says where it would put the entry, and the latest answer counts. A feed that has had the time leaves nothing out, so the entry goes behind gaps.
   If anything is left out, the entry gets a discontinuity. It waits up to 2.5 s for feeds that have not yet told.
4. **Steps of up to 1 s stay in run time,** and are added to the next lengths in playlists (`take_padding`). That is a field of its own, so that no slot moves, and it stops at the target duration.

## Options

| Option | Result |
|---|---|
| A true length and a discontinuity, with the bytes as they are | 3 of 8 viewers played on after a leap, in a trial with stand-in manifests. Left out, 7 did, and mended, 8 |
| The first feed to show a step decides at once | Tried first. Audio that returned before an unmended video stayed gaps for good. It also cannot tell a hole in the sound from a hole in everything |
| Push corrects `EXTINF` too | Built, and taken out before it ran. Origins need the same logic for other senders, dates that a playlist implies would move, and the false `EXTINF` tells the sequencer the hole's size a segment before the timestamps do |
| Run time follows the timestamps, with a period after the hole | Not built. No feed would need another's word, but one rendition whose clock leaps alone would leave all others behind for good |
| Store each feed's highest offset, as ffmpeg seems to step back | Not needed. It steps back only by its false lengths |
| Correct packed audio's lengths too | It failed a test at once: the reader stops at a frame that it cannot read. Packed audio has no times that could hold a hole |

**A wrong guess:** that a feed which covers the hole's end has had that time. A mended video segment has the frames from after the hole too, so it can cover it. Only a segment that *begins* after the hole tells for sure.

**Not every long picture is a hole.** A screen capture may stand still. So push and the origins leave a picture alone if they have seen sound for at least half of its time. Push [waits for that sound](bugs/mending-made-faults.md#a-still-picture). Without push, if it comes later than the picture, the picture is cut short, and a gap or padding follows it.

**A decision can still be wrong,** if the sound alone has a hole while the video is held up for over 2.5 s. The sound then closes its hole, and moves up behind gaps once the video has run through (`start_by_others`).
That is all that is left of the rule that any feed whose timestamps had leapt may move up.

## Measured

One run each, on real processes, with the manual's recipes and players on default settings:

| Damage | Before | Now |
|---|---|---|
| Shaka Packager, a leap of 60 s and one of 300 s | Shaka Player and dash.js froze | None of four viewers froze, and no entry is over 2 s |
| Shaka Packager, six holes of 1.5 to 6 s | MPDs listed a 404, and sound stood before its gaps | Neither, in any of the six |
| ffmpeg's fMP4, a hole of 3 s | dash.js froze for 27 s or more | Neither DASH player froze |

21 more feeds had one random hole each, of 0.3 to 6.5 s: nine under Shaka Packager, three of them with `cbcs`, ten under ffmpeg, and two with `low_latency`. Every URL worked, and lengths followed timestamps in all.

The random packager has the three shapes as its setting `holes`. It demands true lengths, no filler, one clock in each period, and the same place in every rendition.
Its first 2,400 seeds found two faults. Without push, ffmpeg's long first sample did not foretell the step, as a false `EXTINF` did. And audio in segments of 1 s got a gap for a short hole.

Of 2,000 fresh seeds, none then had a wrong listing under push. Without push one lost a video segment, in a hole of over 30 s: the audio had listed that time before the hole, so the video got a gap, as in any outage of that length.

## Why origins do not mend

An origin fixes a segment's checksum as the upload ends, so it was asked whether origins could run push's `Mender` just before that. It was not built, as it is unsound.

1. A packager may send a copy to each origin, or retry at another. Copies count as one segment only if their checksums are equal. So each origin must write the same bytes from the same upload, whatever else it has seen.
2. An origin may have just restarted, or have missed any other upload. So the result may depend on the upload alone.
3. But the same upload needs different results:
   - A picture of 4 s is a hole if the sound has one too, and a still picture if the sound plays on. The sound is another upload, and may come later (`Mending.LeavesAPictureThatStandsStillWhileAnotherRenditionHasSound`).
   - A long first picture belongs before its hole or after it, by the `EXTINF`. The playlist comes after the segment (`Mending.LeavesAFirstPictureBeforeAHoleThatThePlaylistCounts`).
   - A fragment does not say whether it is sound, nor how long a tick is. The init segment does, and only the playlist says which one that is.

So a rule that sees only the upload is wrong for some feeds. A rule that sees more lets two origins store different bytes for one segment, and a healthy encoder's copies then look as if they had diverged.
Push has none of these problems, as it is one process that sees every upload and the playlist first.

**A second reader (a model) found steps 1 and 2 too strong.** Copies are compared by `Reading::content`, and copies whose `prft` boxes differ already count as one. So an origin could compare what came, and store what it has mended.
The conclusion still holds, by the first two cases of step 3: what decides them comes after the upload, so no origin knows it in time. That rules out only mending that is always right and is done as the upload ends. The design below is not ruled out.

Promise 1 as worded would survive, since the checksum would still be fixed at ingest, and a `Content-Digest` could be checked before the mending. But a packager that states a digest could no longer find it in what is published.
Parts cannot be mended by anyone, as viewers have them before the segment ends.

**A sound design exists, and is a large one.** The leader would decide once the playlist and the sound have come, and have two origins write and sync a second object, before it lists that.
This adds a round of storage to publishing, a kind of entry, and repair for objects that no packager has. Push gives the same result today, so the issue stays listed with that remedy.

## What is left

- Without push the long sample is served, and a leap can freeze Shaka Player (`leap-without-push`). So it is with segments that are encrypted whole, or whose parts have gone out.
- WebVTT has no timestamps. Subtitles that are cut with the pictures [get their true length](bugs/subtitles-at-a-hole.md). Others that count the hole keep it in run time if they come in time, so the other renditions get gaps, and are ahead by the hole if they come later. That was reasoned, and not tried.

## One number is one process

A tag that came after a pause was taken for a restart that reads its playlists back, until a source had used a second number. So a tag that was merely held up could be listed twice (`pause-like-a-restart`).
The contract forbids a restart under one number, and the two cannot be told apart. Now the sender that keeps the contract gets the right answer, and the rule holds only at fixed URLs.
The cost is borne by those that break it: of the pinned crash loops under a fixed number, three more have a wrong listing, and three have other ones. [That cost was needless](bugs/seeds-without-a-twin.md#a-tag-after-a-pause), and has been taken back.
