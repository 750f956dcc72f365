# A new client got no pinned views during a cut, if its first node was dead

A model found it when a new test of dedicated relays drew another client. In 6 of 10 seeds, with two of five relays down, some regions never arrived during the network partition.

**Cause.** Without a path to the owner, a subscriber left a dead node only for one that reported pinned views. In a large site a client's other nodes may hold none of a partition, although they get them from a relay
as soon as someone subscribes. A small site hid that, because there a client also probes the relays.

**Fix.** A reader that awaits a pinned view leaves an unresponsive node for any responsive one.

**Test.** `DedicatedRelayTest.newClientsGetPinnedViewsDuringACutWithTwoRelaysDown`.
