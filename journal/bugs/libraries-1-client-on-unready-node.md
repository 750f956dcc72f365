# libraries-1: a WebSocket client stayed on a node that answers no reads

**Found by** the libraries tester, a model.

**How it showed.** A site lost power and one node returned. A client with that node as its first URL got heartbeats and no rows, although its second URL was healthy.

**Cause.** `LinkServer` refused binary clients until the node had been ready. `LinkSocketHandler` did not check that.

**Fix.** Both use `LinkServer.isAnsweringReads`. The socket is closed with 1013.

**Cost.** A client with one URL reconnects until the node is ready.

**Test.** `LinkResumeTest.aNodeThatAnswersNoReadsClosesTheSocket`, and `recovery/libraries_1_client_stays_on_unready_node.py`.
