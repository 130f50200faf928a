# One joined edge without HTTPS blocked every change of a paid channel

**Found by** an independent tester (a model), who reviewed [the fix for tokens in the clear](paid-channels-were-open.md#tokens-in-the-clear). That fix caused it, so no release had it.

**How it showed.** A fleet off loopback had HTTPS at all listed edges, and paid channels. An edge joined by an invitation that had no certificate to share, which `invite` allows with a warning.
From then on the channels' API answered 400 to every change of a paid channel, even to the replacement of a leaked ingest key. Before the fix, the same request got 200.

**Cause.** The API judges a change by the origin's view of the cluster, which includes joined edges. The same check of a file never sees them.

**Fix.** The check leaves joined edges out, so the API and the file follow one rule. Such an edge still answers 403 to a token that comes by plain HTTP, unless its site's `url` is HTTPS, which counts as a sign of a proxy.

**Test.** `Config.AJoinedEdgeWithoutHttpsHoldsUpNoChangeOfAPaidChannel`, which fails without the fix.
