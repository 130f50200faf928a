# Keeping a small channel to a few sites

By default all sites are [one pool](redirects.md). But each site that has a viewer fetches the channel, so a hundred viewers at a hundred sites cost a hundred fills.
With `max_sites = 2`, those that come through routers cost two sites'. That gain is reasoned, and was not measured.

It is off because viewers are then sent past nearer sites. A popular channel is in every site anyway, and gains nothing.

Every node ranks the sites by a hash of the channel's and the site's names. They thus agree without a message, and different channels favour different sites.
It is a preference: when those sites are full the others follow in the same order, so a channel that is more popular than expected refuses nobody for it.

A site's `networks` and `overflow` have entries of their own: [routing by ISP](routing-by-isp.md) and [refusals while there is room](last-resort.md).
