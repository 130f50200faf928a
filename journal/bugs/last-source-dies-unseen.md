# `SourceDied` never fired for a channel's last source

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** 90 s after the only source had died, `tidewave_origin_source_state` was still 2. Only `ChannelStalled` fired.

**Cause.** A source stays on air until another takes over.

**Fix.** A named source that is on air counts as silent while its channel is stalled.

**Test.** `ChannelStatus.CallsItsOnlySourceSilentOnceThatHasDied`.

**Cost.** Both alerts now fire.
