# Commands forgot joined edges

**Found by:** two independent testers (models), of access and of the operator's tools.

**How it showed.** `take-down` said that every edge had confirmed, while evicted ones served on. `drain SITE SHIELD` and `reload SITE` skipped joined edges, and `blackout` did not check their databases. Without the API's key, `revoke` ignored stored settings.

**Cause.** Each command made its own list, and the log forgot an edge when it left.

**Fix.** The log keeps former edges for 25 hours, longer than any `lease`, and confirmations ask those that may still serve. The other commands select from the running cluster.

**Test.** `joining-edges.test.mjs`: "are drained and reloaded with their site" and "are named by an order that they miss".

**Cost.** A machine that was switched off is named for one `lease`, as it looks like one that is cut off. `entry` always asks the origins.
