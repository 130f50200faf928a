# TLS ticket keys

## The problem

A viewer who fails over must resume its session at another edge of the site, or a lost edge becomes a burst of full
handshakes. In 919eca0 edges derived their ticket keys from one file and the site's name. Any edge's disk thus gave the
keys of every site, past and future, and with them every recorded TLS 1.2 session.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Add the hour to the derivation | The keys change, but the file still gives them all. It also needs clocks that agree. |
| Hash the file forwards each hour | That protects the past but not the future, and an edge's folder is read-only under systemd. |
| Keys in the timeline | It is stored on disks, and every site reads all of it. |
| One edge of the site makes them | Edges of a file from 919eca0 have no port for each other. |
| **Shields make them, in memory** | Chosen. A shield knows each caller's site, and stops answering a revoked edge. |

## How it holds together

An edge asks its site's two top-ranked shields every 30 s, and accepts the keys of both. With one shield and a
fallback, edges that started at different moments could disagree until their next poll. A key is used only after it has
been known for two polls, so that neighbours have it first. An edge that reaches neither shield uses a key of its own, as do
routers and origins.

In virtual time, two edges resumed each other's newest ticket at each of 3,600 checks over five hours, through hourly
rotations and a restart of every shield. A revoked edge lacked the key in use after 62 minutes.

The cost at 20,000 edges with HTTPS is, by arithmetic, 1,500 small calls a second over all shields, and 1,000 connections for
each of 40. Cells would otherwise spare most edges those connections. If that matters, relays could pass the keys on.
