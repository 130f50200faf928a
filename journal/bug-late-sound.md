# Sound that began late left the first viewers silent

**Found** by an independent tester (a model) of the clients. Shaka Packager's audio had an input of its own, which began 4.5 s after the video's.
The master lacked audio for 2 s, and so did the MPD's first period. Shaka Player stayed silent even if it joined later.

**Cause.** That packager names a stream only once it has a segment, and its master counted as whole when a variant had two.

**Fix.** A first master of its that has no sound waits the 7 s that any absent rendition gets. The MPD then begins with the sound.

**Cost.** A channel of that packager's that really has no sound is offered 7 s after its first segment, and not with its second.

**Test.** `FirstMaster.OfShakaPackagerWaitsForSoundThatBeginsLate`.

**What is left** is `sound-after-the-master`: sound that is later still. A longer wait would break the promise of 7 s, and dropping the mute period would take listed segments from those who play them.
