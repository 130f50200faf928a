# Revoking sessions and accounts

**The problem.** In a trial one URL served 50 addresses and counted as two viewers. The only way to remove it was to retire the session key, which ejects everybody.
Sessions live wholly in their URLs, so every edge needs a list of those that no longer count, within 2 s, at 1,000 additions a second.

| Way to the edges | Result |
|---|---|
| An order to each edge | Reasoned only. 30,000 calls, and a restarted edge forgets. |
| Short sessions that players renew | Reasoned only. Stock players never load the master again. |
| **The timeline** | Chosen. It is stored twice, reaches every edge, and an edge serves nothing before it has it. |

| Form of the list | Result |
|---|---|
| A map in the state | Reasoned only. States are immutable, so each change would copy 24 MB of a full list. |
| A Bloom filter | Reasoned only. It ejects paying viewers, and cannot forget. |
| A library of persistent maps | Debian 12 has no immer. |
| **1,024 sorted arrays of 64-bit checksums with their ends** | Chosen. A change copies one, of 24 KB at most in a full list, and a snapshot takes them as they are. |

An origin gathers the requests of 100 ms into one entry. A revocation only ever lengthens another, so repeats and any order are harmless.
Only [a revocation and a lift of the same name](bugs/late-lift-undoes-a-revocation.md) need a guard, and the backend's key cannot lift.

`bench/access.mjs`: three origins, two shields, two edges and the client on two cores, at a machine load of 100. One run. Single requests at 1,000 a second for 10 s, with the leading origin killed halfway:

| | Empty list | Two million |
|---|---|---|
| Confirmed: median, slowest of 10,000 | 71, 440 ms | 91, 502 ms |
| Refused by both edges: median, slowest of 40 | 144, 414 ms | 155, 557 ms |
| An edge restarts | 0.13 s | 1.0 s |
| An origin restarts | 0.5 s | 2.4 s |

A full list adds 24 MB to every snapshot. A whole fleet starting at once with one was not tried. At 1,000 a second the list fills in 33 minutes.

**A mistake.** An absent key had the end zero, and a held request's time can lie before the stream clock's zero. So four unrelated tests found their sessions revoked.

## Sharing

A `sid` is hashed into the session's id, so it needs no field, and all who use one token share one viewer's ration. Binding is to a /24 or /56, since a NAT's pool and
privacy addresses change the rest. Edges count a session's addresses as it fetches segments, and report their ten most shared. One that is spread over many edges, one address each, is missed.
