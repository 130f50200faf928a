# Two commands at once stopped two origins, or lost a key

**Found by:** the review of release 5c03064.

**How it showed.** Two `replace-origin` both passed the health check. Two `add` lost a node or a private key. `export` of an older
file, or with an unreadable `node.keys`, deleted live keys.

**Cause.** Nothing locked the folder, and every change dropped all keys that its file did not list.

**Fix.** Commands take `flock` on the folder before they load. They wait and do not refuse, so that scripts keep working. `reload`
and an edge's `drain` take no lock, so a long `restart` cannot hold them up. Only keys that this edit replaced or removed are
dropped, and a line of `node.keys` that cannot be read is an error.

**Test.** `safe-commands.test.mjs`: "that run at the same time". `keys.test.mjs`: "export loses no key".

**Cost.** The key of a node that was removed by hand stays in the operator's `node.keys`, where it opens nothing.
