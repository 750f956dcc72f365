# Paused Java clients kept every binary connection

**Found by** the gateways tester, a model, in one run.

**How it showed.** A node at its connection limit refused new clients for as long as the others were paused.

**Cause.** Only the client closes an idle connection, and its kernel answers TCP keepalives during a pause.

**Fix.** At the limit, a new client replaces the connection that has been idle longest, if that has sent no frame for 35 s. Below the limit nothing is closed.

**Cost.** A running client whose idle connection is replaced has to dial again.

**Test.** `ClientConnectionsTest` and `recovery/paused_clients_keep_connections.py`.
