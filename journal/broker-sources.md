# What a broker source can prove

0.1.0's sources confirmed their feeds while readings were unread or lost, and shared positions between clusters.

| Problem | Options | Choice |
|---|---|---|
| An open Kafka transaction hides later records | The last stable offset, which the consumer reaches at once; the high watermark | The high watermark. A transaction of over a second flags the views, which is true |
| A partition is added beside `--partitions` | Exit; compare every foreign partition's committed offset with its end; require only that it has a committed offset | The last. Offsets are committed every 500 ms, so the second would add that to every age, and one dead process would flag the meters of all. A process that has read a partition flags its own sources when it dies |
| Two clusters or two logs behind one offset | A group per cluster; metadata on each offset | Both: the name keeps clusters apart by default, and the metadata covers an explicit group and a recreated topic |
| Default MQTT client id | A hash that includes the topic filters; one that does not | Without the filters. With them, adding a filter would abandon the queued messages |
| The broker drops from a full queue | Numbered marks from a second connection; a threshold on the backlog's length; distrust every backlog | Distrust. Queues are also limited by bytes, and some brokers drop the oldest message. It costs up to 6 s of flagged views after a reconnect |
| A backlog exceeds the heap | A smaller window; block the library's thread at a byte limit | Block. The window counts messages, and one small enough for large messages would limit small ones to that many per round trip |

Wrong guesses:

- mosquitto 2.0.11 closes a displaced connection without a DISCONNECT, so the reason code alone left two sources
  displacing each other four times a second. Each connection's first mark is now retained, and names its process.
- The library does not subscribe again when the session is present, so the retained mark never arrived until the source did that itself.
- A query that had seen an unread foreign partition stayed at the head of the queue for ever. Such queries are dropped.

With 3,000 messages of two readings against mosquitto's default queue, the source reported 2,001 missing sequences for each meter.
