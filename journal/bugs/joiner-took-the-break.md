# In formats 1 and 2, a joiner took the others' discontinuity away

**Found by:** a developer (a model), in sweeps of simulated broadcasts.

**How it showed.** Varied broadcasts were played in the earlier formats, to check an upgrade. In 4 of about 330, a restart or an ad had no discontinuity in any playlist.
The last release does the same.

**Cause.** Those formats have one list of discontinuities, and the first track to come to one adds it. A track's first segment needs none. If that was also the first segment of the
period, nobody added it, as for the others the number had been listed already.

**Fix.** A joiner that is the first in a period adds the discontinuity. Earlier releases read the same entry alike.

**Test.** `Joiners.AVariantThatJoinsAtADiscontinuityLeavesItToTheOthersInEveryFormat` failed in both formats.

**Cost.** None.
