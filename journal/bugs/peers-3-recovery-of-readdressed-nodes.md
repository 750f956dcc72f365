# `force-recover` ignored a readdressed node with the longer log

Found by the peers tester, a model. Two survivors had new addresses, and `--url` named both.

**Cause.** The command used the present address of only the first.

**Fix.** It asks every URL.

**Cost.** A URL that does not answer delays the command by up to 10 s.

**Test.** Only the tester's script, `operations/peers_3_recovery_of_readdressed_nodes.py`, because the simulator has no HTTP. It passes.
