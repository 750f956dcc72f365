# The storm on 120 separate servers

## The question

On 32 cores the full `bench storm` leaves under three cores idle: the servers use 20, and the generator 9. It collapses in its warm-up, and one machine cannot tell whether the design or the shared cores cause that.
120 nodes on those cores are correct at 1M readings/s, with a lag p99 of 549 ms, but they queue for the same cores too.

**Do 120 two-core servers, the user's deployment, stay fresh in the steady load and in the storm, with real power loss and a split of two sites against two?**
A smaller cluster cannot answer it, because placement spreads owners by the number of servers, and the cost of links grows with it.
