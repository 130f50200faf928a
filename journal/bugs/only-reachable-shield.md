# `drain` took the only shield that the edges reached

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The other shield was ready, but the edges could not get through to it. The drain succeeded, and the stream stopped.

**Cause.** The command asked only the shields. One is ready once it hears the origins.

**Fix.** `drain`, `remove` and `restart` have every edge and router greet the shields that stay. They refuse if one reaches none of those, but does reach one that leaves. Edges that leave too, and shields that are not ready, do not count: an independent tester (a model) of the fix could not remove a cut-off host.
What an edge knows already would not do: it follows two shields at most, so it cannot say whether it could reach a third.

**Test.** `tests/end_to_end/whole-changes.test.mjs`.

**Cost.** Usually one call from each edge. A hung edge delays the command by 5 s. An edge that its neighbours could have served holds it up too.
