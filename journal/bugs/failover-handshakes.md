# Viewers of a silent edge stall in the next edge's handshakes

**Found by:** the soak of the check from outside.

**Open.** It is the README's `failover-handshakes`.

**How it shows.** In a soak with 2,000 viewers on six edges of one loop each, the check's clients all go to the same next edge. About 220 of them use TLS, and bring no ticket.
Their new connections took up to 1.1 s, after 2 s of waiting on the silent edge, and a few stalled. Plain connections took 0.1 s.

**Wrong guess.** That the share of a quarter, which [handshakes get while viewers are behind](costly-key-exchange.md), had slowed them. But the edge's loop was busy throughout, with
4 ms for each new connection. The clients follow their machine's OpenSSL policy, which puts P-384 first.

| 220 full handshakes at once, by `h2load`, on a busy machine | The edge's processor time | The last reply |
|---|---|---|
| X25519, idle edge, 5c03064 | 120 to 140 ms | 0.26 to 0.28 s |
| X25519, idle edge, 198580a | 120 ms | 0.25 to 0.36 s |
| P-384, beside 660 requests a second, 5c03064 | 700 to 920 ms | 1.0 to 1.5 s |
| P-384, beside 660 requests a second, 198580a | 610 to 930 ms | 0.7 to 1.5 s, and 1.7 s in one run of four |
| P-384, beside 13,000 requests a second, 5c03064 | 760 to 1,600 ms | 1.1 to 3.0 s |
| P-384, beside 13,000 requests a second, 198580a | 960 to 1,340 ms | 1.4 to 2.1 s |

**Arithmetic.** A viewer who has waited 2 s has about one more. In a second a core does 1,800 handshakes with X25519, which browsers send, or 290 with P-384, and a core that is 70% busy does 30% of
that. No order of service changes the sum. A ticket saves the signature, and not the key exchange.

| Option | Why not |
|---|---|
| Handshakes before playing viewers | Anybody can send one, so that is the hole that the share closed |
| Asking for a cheaper group | It overrides the machine's policy, and costs a round trip |
| Handshakes on other threads | Every core already has a loop |
| Admitting no more than a neighbour could take over in a second | An edge knows neither its viewers' next address nor their group. For the worst case that is 87 viewers a core, of about 1,500 |

**What an operator can do.** Give players several addresses in a shuffled order, so that a failed edge's viewers spread over the site. Where a floating address sends them all to one edge, keep
`max_viewers` to what that edge's spare time can greet in a second.

**An attempt.** A trial build declined P-384 and P-521, so that a client which also offers a cheaper group is asked again. Each figure is of three herds of 600 such clients, on an idle edge.

| | The edge's processor time | The last reply |
|---|---|---|
| As it is | 1.5 to 1.9 s | 1.6 to 2.1 s |
| Asking for P-256 | 0.38 to 0.47 s | 0.6 to 0.75 s |

It was not kept. It puts a weaker group before the one that both machines' policies prefer, and an operator who wants that can leave the group out of OpenSSL's configuration. It shuts out a client that offers only P-384,
and gains nothing for browsers, which already send X25519.
