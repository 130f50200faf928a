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

## Through the cell

At first every edge asked the shields. At 20,000 edges that is, by arithmetic, 1,000 connections for each of 40, which
undoes what cells save. Now an edge asks those ahead of it in its cell, every 10 s, and the shield only if fewer than two
of them answer and none has keys. So a dead shield is not called by everybody either. In virtual time, 2 of 40 edges in two cells
called the shields, before and after both relays of each cell were killed, and all resumed each other's tickets throughout.

Putting the keys in refresh replies was not tried: they would travel 20 times a second, and a relay's shields are
not its site's two. A neighbour can offer keys of its own invention, but it knows the real ones anyway. An edge keeps 256 at most.
