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

A stolen edge still has `session.keys`, and so can make sessions until that key is rotated. Signing sessions with private keys would not help:
every edge must be able to admit.

## `sub` in the access log

A table from session to subject would be lost when a viewer fails over, so the subject travels in the session's token. URLs end up in
caches' and players' logs, so there and in a redirect's grant it is encrypted, with OpenSSL's AES-SIV, which needs no nonce. Its length still shows.
A session has it only where the access log is on. An edge of 919eca0 would read it as part of the site's name and write other
playlists, so it waits for format 3. The master's line has both fields in any case.

## Credentials

Replies are built once, with `Access-Control-Allow-Origin: *`. Only a channel with `web_origins` pays for a copy of the head on each request.
Its replies to other origins say `Vary: Origin` too, or a cache would give a listed page the `*`. The first version assumed that the CORS lines
begin every head. In errors they do not, and Chromium refused the doubled header.

After a redirect between hosts a browser sends the origin `null`, and so does any site's sandboxed frame. So `null` cannot be listed. It is
allowed only for a URL that is a credential itself: one with a valid grant, or a moved session's playlist.
