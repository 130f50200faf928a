# Defaults that left a token or a channel open

A reviewer (a model) listed the defaults that lose, leak or mislead. Two of them leaked without a word from `init`, `check` or `status`.

## A fleet sent its ingest token in the clear

`hosts.toml` gave HTTPS only with `tls = true`, because HTTPS needs a certificate that clients trust.

| Option | Verdict |
|---|---|
| Warn in `init` | The token still leaks |
| Refuse a file that does not mention `tls` | Every existing file fails, and most would then say `true` |
| On for all roles | Built first, in the belief that viewers would lose nothing while the plain ports stay. Two tests failed: routers with a `tls_port` need an HTTPS name for each site, so `check` refused the manual's own example |
| **On for origins, unless `tls = false`** | Chosen. Each origin takes one more port. Access tokens still travel in the clear without `tls = true` |

The default alone would have broken `push --config`. It calls an origin's `tls_port` if there is one, and trusted only the system's authorities, which have not signed the certificates that `init` makes.
So it now also trusts the folder's `authority.pem`. A fleet that exists is not changed, as the default acts only in `init`.

## `[channels.Final]` left `final` free

Names are case-sensitive, so the paid table matched nothing, and `final` got the defaults.

| Option | Verdict |
|---|---|
| Refuse the upload to `final` | Misses a table that is added while `final` is on air, and costs the recording |
| Refuse the table | `check` cannot know which channels will come |
| Apply `Final`'s settings to `final` | Leaks the other way, if `Final` is the free exception among paid channels |
| **Edges close `final`** | Chosen. Settings from the file and from the API meet in one lookup, so both are covered |

The edge answers 503, and `status` is critical and names the channel. Ingest goes on, so nothing is lost. Two channels that differ only in case still work if each has settings of its own.
The map of settings is ordered so that such names are neighbours, and the check needs no second search. Its cost was not measured. Other misspellings were [closed later](bugs/paid-channels-were-open.md).

The channels' API refuses a new name that differs only in case from one in the file, in the store or in the timeline. Storing it would close a channel that is on air, or leave a free one free.
A name that is already known as written is taken, so that a closed channel can be given settings.

## Defaults that follow from other settings

`channel_values` in `src/config/settings.cc` adds them last, so a value in the file or from the API always wins, and the API's `effective` shows them. Neither choice was measured.

| Default | Harm | Now | Cost |
|---|---|---|---|
| `lease` of 30 minutes | A cut-off edge serves a paid replay that long after a revocation | 5 minutes with `require_entry` | Paid replays stop after 5 minutes without the origins. One minute would not outlast a machine's reboot |
| `operator_ends` off | A backup that fails with an end marker, while the main is down, ends the event for good | At first, on with several `sources`. Now [every source must end](promises-of-0.4.0.md) | Somebody must run `tidewave end` if a source has died |

## Defaults with no safe value

| Default | Why no other | Now |
|---|---|---|
| `bind_session = "none"` | Binding throws out every viewer who changes network | `check` warns for paid channels, until the file states either value |
| An HS256 key from before 0.3.0 | The operator's backend signs with it | `check` and `status` warn. The first wording named `rotate entry`, which would only have made another HS256 key |
| `retention` of 10 minutes | A longer one can fill the origins' disks | `end` states it, and names `save` |
| No `link_rate` | A virtual card's speed is made up | `check` warns on the edge's own host |
