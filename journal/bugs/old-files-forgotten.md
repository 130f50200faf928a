# Init segments, keys and slates were forgotten after ten minutes

**Found by:** the review of release 5c03064.

**How it showed.** A channel came back from an ad break to its own init segment or key. Every playlist then got 412, "never uploaded", for a file that had got 200, and the channel
stayed off the air. A slate or an ad that was listed after eleven minutes was never shown.

**Cause.** A name was forgotten ten minutes after its last use. Only the files in force outlived that, and a break replaced them.

**Fix.** Init segments, keys, files that no playlist has listed and those from a discontinuity last as long as their run, within 1,024 names and 1 GiB for a channel.
The quota drops the longest idle first, and those from a discontinuity last, as some packagers send a key or an image with every segment. What it has dropped
[cannot be named](slate-deleted.md).

**Test.** `KeepingForRuns.*`, named and unnamed, `Keeping.NamesThatAreNoLongerUsedHaveAQuota` and `NothingOutlastsItsChannel`.

**Cost.** Up to 1 GiB of disk for a channel. A kept name is written to the log again every five minutes.
