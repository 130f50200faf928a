# A playlist was refused, and then published

- **Found by** a reading of the manual's promises.
- **How it showed.** A playlist whose segment waited for its turn got 409 after 3.5 to 13.5 s, and the segment could still be listed.
- **Cause.** An outcome that was still open had the status of a refusal.
- **Fix.** It gets 503, which says that the outcome is open. 202 would have weakened the promise that what has come is published. The header `Tidewave-In-Line` tells push not to retry, as the segment may be waiting for an upload behind that playlist. Other senders may retry, and so wait longer.
- **Test.** `Identity.APlaylistWhoseSegmentMayYetBePublishedIsNotRefused`.
