# Session tokens and entries

**The problem.** Any of 2,000 edges must recognise an admitted viewer alone, on every request, from players that send no cookies.
A small request costs about 8 µs in all, so the check has to stay well under one. A playlist must also depend on the site where
the session began, and not on the edge that serves it.

| Option | Result |
|---|---|
| A table of sessions, shared between edges | Reasoned only. A lookup across the network on every failover, at the worst moment. |
| A JWT in every URL | Reasoned only. 150 characters or more in every request, and a JSON parse for each. |
| Check once, and remember a hash of the token on the connection | Reasoned only. The connection has 64 bits of room, and a fast hash of that size can be made to collide. It also does nothing for hoppers. |
| **Fixed hex fields and 96 bits of SipHash-2-4, checked every time** | Chosen. OpenSSL keeps the key in a context for each loop, so a check allocates nothing. |

Measured by calling a front directly with 2,000 sessions, on one busy core, with the allocator counted:

| Request | Time | Allocations |
|---|---|---|
| Media playlist | 461 ns | 0 |
| Segment | 433 ns | 0 |
| Master playlist | 1,755 ns | 28 |

That includes routing, the token, the gate and the reply, and no sockets. Channel and site names longer than 15 characters each
add an allocation.

The signature covers the text of the fields and not their values, so a token has one spelling, and nothing is parsed before it is
verified. Two digits derived from the key say which key to try, so a rotation does not double the cost.

The site stands in the token by name. A hash would be shorter, but turning it back into a name takes either the edge's own list of
sites, which may differ during a reload, or a search of the timeline. An empty site means "never lower this session".

**Entries** are checked once a session, and web backends must make them, so they are ordinary JWTs. cpp-jwt writes and parses them,
but its `verify` is not used: it parses the JSON before it checks the signature, compares signatures with `==`, and reads the system
clock. An entry is not single-use, because that would need state shared between edges.

**Optional fields.** Each new value in a session meant another edit of the hand-written format. Now only the id and the expiry are hex, and the other members of `Session` are
encoded as between nodes, without those at their defaults. The figures above are of the fixed format. This one allocates as it decodes, and was not timed apart from whole requests.
