# The loopback admin port answered any `Host`

**Found by:** the review of release 5c03064.

**How it showed.** A web page could read `/status`, `/metrics` and the dashboard by pointing a name of its own at 127.0.0.1.

**Cause.** Listening on loopback was taken for enough.

**Fix.** On loopback both answer 421 unless `Host` is absent, an IP address or `localhost`. The admin port also takes the node's `host`,
by which the commands call it.

**Test.** `safe-defaults.test.mjs`, "the loopback admin port answers no foreign name".

**Cost.** A proxy in front of the dashboard must not pass on the browser's `Host`.
