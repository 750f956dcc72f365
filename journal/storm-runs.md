# Making the storm live on 120 servers

## The questions

The full storm needs more than 32 cores, and its stalls depend on the number of servers: a change's barriers, the relays' trees and the chance that one machine is slow. Only the user's 120 servers can show them.

1. After the fixes to moves and retries since 0.3.0, which views are stale in a storm, for which reason, and what do the servers' threads do meanwhile?
2. After each group of changes: is the storm live, and if not, what is the largest cause that is left?
3. On the final code: are three storms exact and live, with power losses and a network partition at the peak? What do the harder variants break?
