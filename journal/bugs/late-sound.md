# Sound that began late left the first viewers silent

**Found** by an independent tester (a model) of the clients. Shaka Packager's audio had an input of its own, which began 4.5 s after the video's.
The master lacked audio for 2 s, and so did the MPD's first period. Shaka Player stayed silent even if it joined later.

**Cause.** That packager names a stream only once it has a segment, and its master counted as whole when a variant had two.

**Fix.** A first master of its that has no sound waits the 7 s that any absent rendition gets. The MPD then begins with the sound.

**Cost.** A channel of that packager's that really has no sound is offered 7 s after its first segment, and not with its second.

**Test.** `FirstMaster.OfShakaPackagerWaitsForSoundThatBeginsLate`.

## Sound that is later still

A longer wait would break the promise of 7 s, so the MPD begins with a mute period. Shaka Player then stayed silent if it joined at any time within the live window.

**Fix.** The mute period leaves the MPD once sound has followed it for longer than the hold-back. Dropping it at once would take segments from those who play them, but by then live viewers have passed it.

With audio 14 s late, in one run each, a Shaka Player that joined 8 s after the sound was silent before, and had sound after. Shaka Player and dash.js that had joined earlier played through with no freeze.

**Cost.** DASH viewers cannot seek back into that time, though its URLs still work.

**Test.** `Mpd.EachPeriodHasSoundOnceLateSoundHasCome`.

**What is left** is `sound-after-the-master`: those who joined earlier stay silent. HLS players never reload a master, and neither DASH player took up audio that a later period added.
