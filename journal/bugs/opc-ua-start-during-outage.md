# An OPC UA sink that started during an outage reported views as removed

**Found by** a model that tested 0.3.0. The unreachable site's transformers gave `BadNodeIdUnknown`, and a reconnecting client dropped their monitored items for good.

**Cause.** The sink opens its port after 5 s without a complete listing, and took each unlisted view for an absent one.

**Fix.** Until every partition has listed its views once, any well-formed node id exists, and an unlisted view gives `BadWaitingForInitialData`. Subscribing on demand would have needed a bound on what clients can request. This stores nothing.

**Test.** `OpcUaSinkTest.reportsNoViewAsRemovedWhileASiteHasNotListedItsViews`.

**Cost.** A misspelled id is reported only after that listing.
