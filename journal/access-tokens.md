# Access tokens with private keys

With HS256 every edge holds the key that grants paid access, and edges stand in other people's racks.

| Question | Choice | Why |
|---|---|---|
| Where do public keys live? | In `cluster.toml`, by channel | They are no secret, so they need no file to hand out, and two backends can each have their own channels |
| Does HS256 still count beside them? | No, unless `entry_shared_keys_too` | Otherwise an edge could still make tokens. The flag lets a backend change over with no gap |
| Which library? | OpenSSL and nlohmann's JSON | Debian's cpp-jwt has no EdDSA, and its check was already bypassed. The tests sign with Node.js, and the DER conversion is the only subtle part |
| `alg` | Must be that of the key which verifies | A token cannot have a public key used as an HMAC secret |
| `kid` | Ignored | There are 8 keys at most, and PEM has no place for a name |
| `aud` with no `entry_audience` | Refused, from format 3 | RFC 7519 says so. A key may also sign tokens for other services. But 919eca0 ignores `aud` and refuses a file with the setting, so checking at once turned paid viewers away in a rolling upgrade. The setting and the format can come in one edit |

## Sessions that a stolen edge cannot make

Every edge holds `session.keys`, so a thief could make paid sessions, also after `rekey`. So could a forged grant, which stood for the access token.

| Option | Result |
|---|---|
| The issuer's name under the shared key | Proves nothing: the thief writes another name. |
| The issuer signs with its node key | Reasoned only. The thief admits freely until the theft is noticed. `rekey` would end the honest sessions that began there, and so would removing an edge. An added edge's sessions would fail wherever the file is old. |
| The same with a certificate in the token | Reasoned only. 160 bytes, two verifications, and a list of revoked keys, and still nothing before the theft is noticed. |
| **The session carries the backend's signed token** | Chosen. No edge can admit anybody at any time, and nothing depends on which edges exist. |

The token is encrypted, and its parts are decoded first, so that it is not in base64 twice. A grant now carries it too, and the next edge checks it again.
Each loop remembers the tokens that it has verified for 15 to 30 s, by their whole text. Subject, `sid` and the latest end are read from the proof, so a thief's copy of a session
can be revoked and does expire. That end is judged by the edge's wall clock and the origins' together, since one wrong clock once ended every session.

The costs: withdrawing a public key now ends its sessions, and a playlist's URL grew from 120 characters to 334 with a small token. In `bench/access.mjs`, one run on two
shared cores of a machine at load 100, one request at a time, the edge's processor time for a request was:

| | Free | Paid, ES256 |
|---|---|---|
| Checking a newcomer | 125 µs | 290 µs |
| A session's first playlist at another edge | 157 µs | 294 µs |
| Later playlists | 120 µs | 86 µs |

So a verification is about 150 µs, and later requests differ by less than the noise. At 325,000 joins a second on 30,000 edges that is 0.2% of a core on each.

None of this helps under HS256, which was the default. So `init` now makes a key pair, and `entry.keys` has its public half. That file was already handed out, compared and rotated.

## `sub` in the access log

A table from session to subject would be lost when a viewer fails over, so the subject travels in the session's token. URLs end up in
caches' and players' logs, so there and in a redirect's grant it is encrypted, with OpenSSL's AES-SIV, which needs no nonce. Its length still shows.
Every paid session has it, since an account can be revoked.

## Credentials

Replies are built once, with `Access-Control-Allow-Origin: *`. Only a channel with `web_origins` pays for a copy of the head on each request.
Its replies to other origins say `Vary: Origin` too, or a cache would give a listed page the `*`. The first version assumed that the CORS lines
begin every head. In errors they do not, and Chromium refused the doubled header.

After a redirect between hosts a browser sends the origin `null`, and so does any site's sandboxed frame. So `null` cannot be listed. It is
allowed only for a URL that is a credential itself: one with a valid grant, or a moved session's playlist.
