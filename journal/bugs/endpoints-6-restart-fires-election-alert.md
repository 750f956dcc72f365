# endpoints-6: one restart of a site fired `TielineFrequentElections`

**Found by** the endpoints tester, a model.

**How it showed.** The alert fired five minutes after the three nodes of a site had been restarted once.

**Cause.** Such an election takes its term from the clock, and the alert took the rise of the terms for a number of elections.

**Fix.** The alert also needs over seven changes of the terms in ten minutes.

**Cost.** It needs a scrape interval of at most a minute, and ignores one short burst of elections.

**Test.** `deploy/prometheus/alerts_test.yaml`, and `connectors/endpoints_6_restart_fires_election_alert.py`.
