# The end of an event took listed entries back

**Found by:** the review of release 5c03064.

**How it showed.** With no fault, the sound ended on a segment of under a second and the pictures ran on for three more. The sound's playlist
listed up to number 6. The next reply, with the end marker, listed up to 3.

**Cause.** A short last segment waits for the end marker, and up to three gaps wait for the next segment. Four waiting slots are one too many, so all
were listed. The end released the short segment, which left three waiting gaps, and those were held again. In the same way a gap that had been
listed by that overflow, right after a short segment, turned into a repeat of it when a restart followed. The property test never ended its event.

**Fix.** In every format, an ended playlist lists at least what the live one did, and a gap that can have been a playlist's last entry stays a gap.

The first form of the second rule looked only at the slots. It would have changed a repeat that earlier programs show, and never showed
otherwise: one whose gap came in the same entry of the timeline as the restart. That case keeps its text.

The property test then found that expiry could take away the slots that this rule reads, and so change a listed gap, in about 1 of 2,000 cases.
Expiry now keeps the three slots before a gap.

**Tests.** `ShortLastSegment` in `src/timeline/ending_test.cc`: two of its three cases failed, and the third guards the old text.
The property test now ends its event after every step. At its default size it did not find the fault by itself.

**Cost.** None.
