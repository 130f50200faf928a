# An escaped time got 400

**Found** by an independent tester (a model) of specifications and players. `start` with `%2C` for its decimal comma was refused.

**Cause.** The time parser decoded `%3A` and `%2B` itself, and nothing else.

**Fix.** `Request::decoded_query` decodes with Boost.URL, for `start`, `end` and `CMCD`. The other parameters hold only characters that need no escape.

**Test.** `Dash.ATimeMayBeEscaped`.
