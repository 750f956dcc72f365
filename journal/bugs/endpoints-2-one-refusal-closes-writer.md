# endpoints-2: one refusal of a token and a pause closed a Java writer

**Found by** the endpoints tester, a model.

**How it showed.** A new token had not reached one node. The other node, or the gateway, paused for 5 s, and the writer closed permanently.

**Cause.** `AccessMonitor` denied access 2.5 s after any refusal that no reply followed, so silence counted as a refusal.

**Fix.** It then calls every node that has not refused. Access is denied if none answers, and most nodes of every site have refused. Requiring all nodes would let one dead node hide a revocation.

**Cost.** With a dead node, a revocation is reported up to 3 s later. While half of a site or more is unreachable, writers keep retrying, and the refusals are only logged.

**Test.** `AccessMonitorTest`, and `clients/endpoints_2_one_refusal_closes_writer.py`, also with `--pause-client`.
