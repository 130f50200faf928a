# A retired ingest token still published what was waiting

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed.** A cut-off origin held a playlist with an end marker. The token was retired, the link came back, and the playlist ended the event.

**Cause.** Before each submission the key was checked again only if the stored settings had changed, and not after a reload.

**Fix.** It is checked before every submission. One that was already under way at the reload can still succeed, within that submission's deadline.

**Test.** `StaleSettings.WhatWaitsIsDroppedWhenAReloadRetiresItsToken`.

**Cost.** One SHA-256 of the key for each submission. Not timed.
