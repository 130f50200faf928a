# A ladder that could not be read, and had no master, was never offered

**Found by** a review (by a model) of this journal, and listed as `event-never-offered`.

**Cause.** No master was made for several unreadable playlists, as one might be the others' audio. An event that ended so could never be watched.

**Fix.** If no audio or video can be read, and all of it has one container, each playlist becomes a variant with no codecs. None is lowered to another.
That is a guess, so it waits 15 s for the packager's own master, which also replaces it later, and `status` warns.

**Tried.** Offering every unreadable track. That fails `MadeMaster.StatesNothingThatItCouldNotRead`, and rightly: beside a readable one it is likely to be half of a variant.

**Left.** That mixture, and a master of which only audio or subtitles have come. Players read a master once, so offering the audio would leave those viewers with no picture for good.

**Test.** `FirstMaster.IsMadeForSeveralUnreadablePlaylists`.

**Cost.** If such an encoder sends its audio apart, viewers get only sound or only picture, where they got nothing.
