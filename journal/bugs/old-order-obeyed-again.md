# An old order was obeyed again

**Found by:** the review of release 5c03064.

**How it showed.** An origin paused just as `take-down` or `end` reached it. The command went on to the next origin and
succeeded. When the first woke, it took the next event down. A `drain` of a paused edge failed, and took effect later.

**Cause.** An order had no identity and no deadline. Each origin stamped it on arrival, so two copies were two orders.

**Fix.** Two guards, as there are two places where an order can wait.

- *On its way to a node* (`node/order_gate.h`). The command fetches a ticket with the node's report, and says how long it will
  wait. The node takes a ticket once, in rising order, in the process that issued it, and within that time on its own clock.
- *On its way into the log* (`ingest/orders.h`). An order has an id, the position that its command saw, and a deadline on the upload
  clock. The ledger keeps the last order of each channel and site. The same id gets the same verdict. An order that was given
  before that one was decided is refused, and so is a late one.

| Option | Why not |
|---|---|
| A deadline alone | A command that is interrupted, or gets a quick error, leaves an order in time behind its successor |
| An id alone | The first copy of an order can come after a later order |
| Ordering by the operator's wall clock | Two operators' clocks differ |

**Tests.** `ingest/orders_test.cc`, `node/order_gate_test.cc`, and `orders.test.mjs`, whose first two cases fail on 5c03064.

**Cost.** One more round trip for each order. Of two orders for one channel that are given at the same moment, one may be refused
with a message. While an origin of 5c03064 leads, it ignores the id. An order that was already in an uncommitted entry when
the command gave up may still commit, but never after a later one.
