# A retired ingest token still published what was waiting

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed.** A cut-off origin held a playlist with an end marker. The token was retired, the link came back, and the playlist ended the event.

**Cause.** Before each submission the key was checked again only if the stored settings had changed, and not after a reload.

**Fix.** It is checked before every submission.
**Still open:** a submission from before the reload is not called back. The first test sent its master at the very start of a cut of 16 s, and failed with the fix: by reading, a message to the leader arrived that late. The leader would have to ignore submissions in messages that have lain in a queue, and the origin would have to withdraw those that it holds.

**Test.** `RetiredToken.PublishesNothingThatWasWaiting`. `PublishesNothingThatWasSubmitted` is expected to fail.

**Cost.** One SHA-256 of the key for each submission. Not timed.
