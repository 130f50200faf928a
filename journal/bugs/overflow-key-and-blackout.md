# An overflow CDN's key opened a blacked-out channel

A reviewer (a model) got 403 as a viewer, and the master and a segment under `/cdn/` with an overflow CDN's key.

"Restricted" was written twice. The rule for cache headers knew of blackouts and bound sessions, and the rule for pulls did not. Both now ask `WorkerContext::is_restricted`.
A pull that has waited is checked again, as a viewer's request is, because a blackout may arrive with the very timeline that it waited for. The checks moved from the worker to `edge/serve/request_checks`.

An access token with percent-escaped dots got 403, because `?entry=` was verified before it was decoded. It is now decoded first.
