# On a long round trip the Kafka source never read a record

**Found by** a model that tested the fixes after 0.3.0. At a round trip of 650 ms, or 350 ms with SASL/PLAIN, the source saved nothing in 75 s and opened about 50 connections.

**Cause.** A regression from [the fix for a leaderless partition](kafka-leaderless-partition-blocks-start.md). Each call of `KafkaClients.readEndOffsets` created an `Admin` and closed it after 3 s.
Those 3 s included all handshakes, so every attempt failed alike, and the source polls only after one has succeeded.

**Fix.** The 3 s start with the first response. The wait for that one ends after 30 s, or when the source is stopped, and is then repeated.

**Test.** `system-tests/reproductions/connectors/kafka_source_never_starts_on_long_round_trip.py`, with and without `--sasl`. It takes a minute, so CI does not run it.
The record is saved after 27 s and 31 s (two concurrent runs on three cores; 0.3.0: 22 to 23 s).

**Cost.** If no leader answers, an attempt takes 30 s instead of 3 s. A leader's return ends it early.
