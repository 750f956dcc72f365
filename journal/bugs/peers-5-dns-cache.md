# A host name with a new IP address was unready for 28 s

Found by the peers tester, a model, in the fix of operations-3.

**Cause.** Peers trust a process only after dialling its address, and the JVM caches a name for 30 s.

**Fix.** `tieline` caches names and failed look-ups for 1 s.

**Cost.** Up to one look-up a second per name that is being dialled. A cache outside the JVM still delays the node.

**Test.** Only the tester's script, `operations/peers_5_host_name_with_new_ip_address.py`, because the simulator has no DNS. It passes.
