# One ISP can have a ceiling

## The problem

When one peering link filled, the only remedy lowered every viewer of the site. The dashboards showed rebuffering by ISP, but `status` said that nothing was wrong, and gave no number to act on.

## Where a session's ISP comes from

| Option | Verdict |
|---|---|
| Each edge looks up each request's address | Breaks promise 3. Two edges with databases of different weeks, or a phone that leaves the house, would get two segments for one number |
| The token holds the AS number from the session's start | Chosen. The playlist stays a function of the timeline and the token |
| Redirect the ISP's viewers to a site with a ceiling | Playing viewers keep the site in their token, so only newcomers would be lowered |

A program of level 1 skips the token's new field. That is harmless, as no ISP can have a ceiling until level 2.

## Two ceilings for one playlist

An ISP's ceiling is stored like a site's, under a key that no site can have, such as `AS 64500`. So its steps are snapshotted, expired and shown by the same code, and no stored format changed. A slot gets the lower of the two.

A site's fall reaches back to the slots that the site has not been released yet. An ISP's cannot, because its viewers are at all sites, and the quickest may have listed any slot. It begins with the next slot that is published, so it can act one segment later.

DASH was the hard part. A period's start must never change, and a checkpoint remembers it after the slots and the steps are gone. That now takes an entry for each pair of site and ISP that differs from what it would fall back on.
The work at each trim grows with lowered sites times lowered ISPs, so the leader allows 32 ISPs. A property test compares a trimmed timeline with a whole one for nine pairs.

## Keeping playlists shared

An edge writes each playlist once for all its viewers. With the AS number in the key it would write one for each of thousands of ISPs. So the number enters the key only while the timeline has steps for it, or a period of its own.
This is decided each time that a request is tried, and not when it arrives: a blocking reload that came before the ceiling would otherwise be given the unlowered segment, and its next reload the lowered one.

## The AS number is a label of its own

At first the `isp` label ended in the number, which broke the queries of 0.4.0's users. A second label, `asn`, gives the alert its number too, and `isp="Example Net"` still matches.

## Not automatic

An edge sees a full peering link only as many slow viewers, as it would see a storm in one city. A wrong guess lowers a whole ISP at every site, so `status` names the ISP and the command, and the operator decides.
It advises the command only if the other viewers rebuffer less than half as much.
