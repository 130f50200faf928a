# Work that is only in the history

CI refused the work up to a501c461. Its commits are gone, but its tree is 06f3e5df. [XDP](xdp.md) and [the direct transport](direct-transport.md) come from there. Four of its fixes were taken over. Each test failed without its fix.

| Bug | Found by | Cause, and fix | Test |
|---|---|---|---|
| A crash among many lookups | A run at full count | A thread could end during its own `detach`. It now waits | `resolver_test.cc` |
| A first part got 404 early | A soak | Its name counts the parts of the segment before, which are now kept | `AFirstPartOutlastsTheSegmentThatNamesIt` |
| A restarted shield fetched deleted parts | An independent tester (a model) | Each frame of a backlog passed for the newest. It now waits for the last | `ARestartedShield` |
| `save` failed just after `end` | Not recorded | The end had not reached the edge. It now asks again for 6 s | `replay.test.mjs` |

Its fixes of ingest, of DASH's end and of the link's alarm are still to be taken over.

Unfinished: 18c08b36 (`remove` and drained edges, with which `edge-sessions.test.mjs` fails), dedc9d21 (uneven syncs) and 2f95eb6d (failing tests of memory).

Untested drafts for replays without the origins, the CDN recipes and two DASH faults are in 3f1d4ba2. An attempt to keep one client from filling an uplink, which broke a test of admission, is in 996adc12.
