# Certificates

## The problem

An independent tester (a model) broke HTTPS on a whole fleet with one routine change, and placed 18 certificate files by hand. [`apply`](applying-settings.md) then carried the files, but checked only their dates and that the key fitted.
A chain without its intermediate, or a certificate without one site's name, went to every edge. And a port had one certificate, so with ECDSA a television that knows only RSA could not connect.

## The design

`tidewave certificate set` verifies the chain with OpenSSL as a client does, checks the names, writes the two files in the operator's folder, and commits an edition. Nothing new travels, and no message has a new field but the node's report.
That now has a checksum of the chain that the node serves. The edition's number was not enough, as joined edges get their files with their invitation, in a later commit.

## Options

These were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does the second certificate go? | In the same two files. A certificate that is not an authority's begins another chain | *Two more settings and files:* editions, invitations, tokens and `export` would each have to learn them, and to delete them |
| What does one pair replace? | Everything | *The certificate of its own key type:* it suits an ACME hook, which knows one certificate. But after a move from RSA to ECDSA the old key would be served until it expired, even if it had been stolen |
| When does the recipe call it? | Daily, after lego, whether or not that renewed. The same files make no edition | *As lego's `--renew-hook`:* that runs once. If the origins are out of reach just then, the new certificate stays on the operator's disk while the old one expires |
| An edit of `cluster.toml` is unfinished | It signs the text that is in force | *Applying the edit:* a job at night would put half a change in force. *Refusing:* a forgotten edit would let the certificate expire. It still refuses where nodes may already run on the edit, as they would be set back |
| The routers' name is in no setting | Every name of the certificate in force must stay | *A new setting:* an operator who has not set it has no protection. The cost is that the first certificate is not checked for that name |
| The ACME challenge | DNS, by the client alone | *HTTP:* every edge and router would have to know the token within seconds, and it gives no wildcard, which joined edges need |
| A chain that brings its own root | Refused without `--authority` | *Accepted with a warning:* nobody reads the warnings of a daily job, and a staging authority's certificate fails every viewer |

## What was learnt on the way

- The first tests gave edges on loopback addresses a site's `url` and nothing more, and the command refused the certificate. It was right: such edges redirect to each other's addresses.
- "The same files make no edition" at first compared only editions. On one machine those hold no certificate, so a second renewal reloaded nothing, and the test had set only one. The command now asks the nodes too.
- `export` gave the key to any host with an edge or a router and some `tls_port`, also if that port was an origin's. Now the edge or router itself must have one.
- A wildcard that also covers the origins puts the viewers' key on them, and lets a stolen edge pose as an origin to an encoder. So the walk-through keeps viewers' names under a label of their own.
- The RSA test asked for a master, and failed in three runs of nine on one core. The busy edge had answered 302, as it should. The test now fetches a playing viewer's segment, and compares its bytes.
- An independent tester (a model) found that a chain with blank or indented lines was refused, as were two files that `cat` had joined with no line break. The text is now tidied before OpenSSL reads it.
  The same tester found that `apply` takes a site's `url` which the certificate does not cover, and that a syntax error in `cluster.toml` stops renewals. The manual now says both.

## Not tried

No real television, public authority or DNS provider. The tests' RSA-only clients are OpenSSL's, with their lists cut down. A device that knows only CBC ciphers still cannot connect.
