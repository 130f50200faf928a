# Pacing and ordering replies on HTTP/2

**Problem.** A review found that pacing limited the connection's output. On HTTP/2 a held segment thus held the playlists and audio behind it, and releasing one reply released all.
`Http2Test.APacedReplyHoldsUpNoOtherAndIsReleasedAlone` showed both.

| Option | Verdict |
|---|---|
| Hold the request in the edge, and answer when its turn comes | Not built. Players leave a reply that is silent for 2 s, so it must trickle, which needs the server |
| A limit for each stream, with nghttp2's deferred data | **Chosen.** The head waits with the body, as on HTTP/1.1, so players' bandwidth estimates see the same |

Other mismatches with the specifications, from the same review:

| Was | Is |
|---|---|
| RFC 9218 priorities were ignored | The header is obeyed, but [not the frame](bugs/early-priority-corrupts-the-heap.md). The RFC's default sends replies one after another, which would put a playlist behind a whole segment, so requests with no `Priority` take turns |
| 1 MiB was framed ahead of an urgent reply | 128 KiB, which is what TLS seals for one write anyway. The kernel's buffer still stands before it |
| One GOAWAY, which refused requests that crossed it | A notice, a ping, and the final one on its answer or after about 0.5 s. An edge that is cut off still sends only the final one, as it can answer nothing |
| Refusing a newcomer ended its connection | Not if a viewer or a trusted proxy uses it |
| `Host: a b/c` got 200, and `HTTP://` 400 | 400 and 200 |

**A wrong choice.** I first checked `Host` with Boost.URL's authority parser. Version 1.81 refuses a name that begins like an address, such as `192.0.2.1.example`, and wildcard DNS services use those.
It now has nghttp2's check of the characters, as HTTP/2 has.

**Left as it is.** The first TLS record's number relies on the order of two OpenSSL callbacks. `TlsTest.ResumesOnAnotherServerOnlyWithTheSameSecret` reads a reply behind the tickets, with whichever OpenSSL is linked, and so fails if that changes.
