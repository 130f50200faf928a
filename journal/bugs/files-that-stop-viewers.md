# `apply` took files that stopped viewers, and refused some that were needed

**Found by:** a review of the code, and three independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| `[channels.Final]` closed the live channel `final`. Dropping `country_database` during a blackout gave every viewer 403 | Nothing compared a file with what the log holds | `config/judge.h` does, at the origin that commits it, and beforehand for `apply` and `reload` |
| `check`, and `apply` of a large file, passed `countries` with no database | Only edges had that rule, and they are not asked about a large file | The same function. `check` calls it with an empty log |
| `export` and `reload` put a setting of the next level into the log | Only `apply` checked the level | The same function |
| A mistyped `advertise` on both shields, or two origins, could not be undone | Only `host` and the port were compared | A shield, and two origins, must keep their addresses |
| After `replace-origin` with no quorum, the advised `apply` could not work | The survivors hear of the new origin only from the log | The commands and the runbook advise a copy and `reload` then. Sending an edition past the log was rejected, as nothing would check it against another operator's |
| With an exported change and an expired certificate, `apply` and `certificate set` each asked for the other | Each refused too much | `apply` judges only a certificate that is new. A renewal waits only if some node runs on the export |
| `certificate set` took a chain without its intermediate | OpenSSL completed the path from the machine's own store | Each intermediate of the path must be in the chain, and valid |
| `apply` took an expired certificate above the leaf's issuer, and a `url` that the certificate lacked | Neither was checked | Both are. An expired one passes if the path reaches a trusted root without it |
| `check` failed in the folder of an origin or a shield | It wanted the networks files, which only edges and routers get | It asks for them only there |

**Cost.** One more order to an origin in `apply` and `reload`.

**Tests.** `tests/end_to_end/no-way-back.test.mjs` and `Judging.*`. The tester's script for the level needs a cluster at level 1, which no longer runs, so only the unit test shows that one.

**Left.** No setting has the routers' name, so the first certificate is not checked for it.
