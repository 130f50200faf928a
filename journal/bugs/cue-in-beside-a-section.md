# An MPD lost a break's end beside the next break's section

**Found by:** an independent tester (a model), by reading. A unit test then showed it.

**How it showed.** One segment had `EXT-X-CUE-IN`, and the SCTE-35 section that began the next break. The MPD had only the section.

**Cause.** Packagers write one cue in several styles, so a segment's plain cues were dropped if it had any section.

**Fix.** From level 3 on, the plain end stays if all sections are for beginnings. A date range says so itself. A section in another tag is taken for a beginning if the segment has an `EXT-X-CUE-OUT` for it. Sections are not decoded for this, as a `time_signal` or an encrypted one need not tell.

**Test.** `MpdCues.EndABreakBesideTheSectionThatBeginsTheNext`.

**Cost.** A packager that writes a section for the end, and none for the beginning beside it, has that end twice. That beginning is still dropped.
