# The event sink and the followers stayed on an isolated node

**Found by** a model that tested 0.3.0. With one node of three cut off from its peers, the Kafka sink wrote no event until the heal. The Python and TypeScript followers did the same.

**Cause.** Each changed nodes only after a failure, and an empty page with `unreachable_sites` is a success.

**Options.** Changing nodes after every such page is simplest. While a site is really down, every page is one, and each of that site's nodes would then cost a timeout.

**Fix.** After such a page, all three clients ask one other node in the background, and move there if it reaches more sites. In Python and TypeScript, a long poll's reply no longer undoes a move that a post made meanwhile.

**Tests.** `IsolatedNodeTest`, and one in each client's transport tests.

**Cost.** At most one further request per page while a site is unreachable.
