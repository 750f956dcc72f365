# A second process with a member's name voted and led

Found by the operations tester, a model (operations-3 and operations-10). A replaced host that booted again, or processes on copied
data directories, lost up to 499 acknowledged readings. A node at an unrecorded address won an election, and nobody could dial it.

**Cause.** Replication identified a peer by the name in its handshake, and merged the connections of both processes.

**Fix.**

- A member is the process that answers at its mapped address. Each connection starts with a random process id, and an inbound one counts only
  once that process has answered a dial. Comparing advertised addresses would miss a clone with the same configuration, and a reassigned DNS name.
- A node whose map has another address for it suspends its replicas. That covers a group with one voter.
- Peers can disagree about an address for a time. So a joined incarnation counts only while the configuration names it; otherwise it joins again.

**Cost.** One more connection per pair of nodes after a start, and 8 bytes per message. A readdressed node counts as down until `add-node`.
In a site of three, a second restart in that time waits for the command.

**Why that wait remains.** Node 1 runs, node 3 has restarted, node 2's recorded address is silent, and a process with its name and data calls from another one. Either node 2 has moved,
or that process runs on an older copy, while the real node 2 and node 3 committed a reading that node 1 lacks and node 3's old disk has forgotten. The second history has
one bad member disk and must lose nothing, so the caller's vote cannot count. `operations/readdressed_node_beside_restart.py` checks that `add-node` ends the wait with exact counts.

**Limit.** A copy of a one-node site that keeps the original's `advertised_address` cannot tell that it is a copy.

**Tests.** `DuplicateProcessTest`, `AddressChangeTest.nodeAtAnUnrecordedAddressJoinsNoGroup`. Both scripts of operations-3 pass. That of operations-10 expected the
unrecorded node to vote, and was replaced.
