# Clients' addresses, names and ports

## Behind a balancer

There are two lists of networks, not one list and detection. A TCP balancer passes the client's own `X-Forwarded-For` through, and one that sends no
PROXY header passes the client's own PROXY line. So a listed balancer must send the header, and the address in it is then judged like any peer's.
`X-Forwarded-For` is read from the right, up to the first address that is not a listed proxy.

The PROXY header is peeked at until it is whole, and exactly its bytes are read. The server's look at the first bytes, and TLS, then work unchanged.

## DNS

Asio resolves on one thread for each loop, with no cache. One name that hung would hold up every new connection, and new connections are what a failover needs.

| Option | Verdict |
|---|---|
| c-ares | Lookups run side by side, but a dead resolver still blocks a failover, and it does not follow all of `nsswitch.conf` |
| Resolve at start only | A moved host needs a restart |
| `getaddrinfo` on a thread for each name, and the last answer meanwhile | Chosen |

An answer older than 2 s is used once more while it is renewed, so a moved host costs one failed attempt. A failed lookup keeps the last answer. A name
that this process has never called still needs DNS.

## A shared port

`SO_REUSEPORT` lets any process of the same user join. A lock file would keep out only ourselves, and a trial bind at start misses a port that is
taken during a drain. Linux honours the option when it is set after `listen`, so the first loop binds exclusively and then opens the port to the
others. A program that asks to share can still join later.

## Listening

A hosts file now gives `listen = "::"`, dual-stack. Choosing by the hosts' spelling would miss a name that has only an AAAA record.

## c-ares after all

An edge at a container's limit of tasks exited when a shield died: the next lookup could not start its thread. Catching that failure would have left a node that never follows a moved host.
So lookups now use c-ares on the loop, under the same cache, which had been the real cure for a dead resolver. The thread's race with `pthread_detach` went with it, and so did its test.
Each lookup has a channel of its own, because c-ares 1.18 reads `resolv.conf` only when one is made. The price is as the table says: of `nsswitch.conf`, only `files` and `dns` count. We [search the domains ourselves](bugs/names-that-c-ares-missed.md).

The loop's two lanes and the disk's priority lane also started at first use. They now start with the node, where a limit gives an error at once.
That first broke an origin under a cap of 600 MiB on its data, which counts stacks: 77 of 8 MiB. It would have crashed likewise at its first channel with `priority`. Stacks now have 2 MiB.

## The scheme behind a balancer

A viewer whose TLS ended at a balancer was redirected to `http:`, which a page on HTTPS may not load. Only one spelling of `X-Forwarded-Proto` was known. The server now reads the PROXY protocol's TLS extension,
`Forwarded` and the common headers, in one place. They are believed from anybody, unlike an address: a client that lies is only sent to HTTPS, by a reply that nobody caches.
