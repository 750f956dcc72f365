# A trial of the upgrade and the new features from outside

The upgrade from 0.2.0, the event log, dispatching and the integrations had been tested only by the models that wrote them. Another model followed the docs
on real processes, on three cores of a shared machine, so this page has no timings. It then fixed the small finds.

## What held

| Area | Trial | Check |
|---|---|---|
| Upgrade | 0.2.0 on nine nodes with TLS: HTTP feeds, Kafka and MQTT sources, a shed in force, moved meters, a split and a moved site. SIGKILL, then this release | Counts and power equal the gateways' records. Every sampled resend is a duplicate. No command comes from the upgrade, and 0.2.0's shed is restored. No JSON key or metric is missing |
| Backup | 0.2.0's backup on three new nodes | The same totals and duplicates |
| Examples | 0.2.0's Java classes with the new jars, both versions of the Python and TypeScript clients, curl, and the parking jar on its old data | They run unchanged |
| Reliability | Outages of 20 s to 7 minutes, through a network partition, a failover, and moves of dark meters between sites | Counts equal an independent computation, and minutes differ by under 0.2%. A lost feed is unknown time |
| Followers | The command, three clients and the Kafka sink, through the same faults and a kill of the sink | Each has all 900 events, once |
| Dispatching | A wildcard rule, `critical`, roles, signatures, and actions during a network partition | As documented |
| OPC UA | node-opcua | Bad about 1 s after the partition began |
| Files | A semicolon topology with a byte order mark and ids such as `T "2", Ost`; 54 spreadsheet variants of a mapped CSV file; 200,000 rows | 29 variants are read, 23 are refused with their cause, and two differ on purpose |

## What was wrong

Most were silent: an empty or partial answer with a success status.

| Find | Cause | Fix |
|---|---|---|
| History that was imported before a meter went live counted as an interruption | "Has had a reading" included backfill. It showed only because the test's first Kafka source failed to start, which left a backlog | A source that has never reported starts no condition |
| An open timeline, and `events --follow`, missed the outage of a slow meter | Both selected by `unix_ms`, which is up to 45 minutes before the logging | They use a time only to find the end of the log, and then the cursor alone |
| The console forgot a wildcard rule's sheds in an unreachable site | Only listed rules kept their last state | The banner keeps the last complete counts, and a row stays while its view's owner is unreachable |
| A misspelled event type matched nothing, while the Kafka sink stored its cursor | Types were compared as hashes, without a list | They are checked against the application's conditions |
| A gzip body lost a damaged second member, with status 200 | `GZIPInputStream` ignores what follows the last valid member | The bytes after the last deflate stream must be exactly its trailer. Comparing the body's last four bytes with the length would accept a damaged member of equal length |
| `--from 2027` and Unix seconds meant 1970, and a local time was refused | | The first two are refused, the last is read, and a report prints its range |
| A byte order mark hid the first setting of `--kafka-config`, and changed the OPC UA password | | It is dropped, also in a webhook's secret |
| The documented Python follower failed without a stored cursor; a dispatcher's token could not run `watch` or a sink | `None` was joined; roles were compared by name | |
| `restore --no-command` logged the same events as a command | | A decision has `sends_command` |
| Restoring 0.2.0's backup warned that events "may get the effect" of the new version, although the totals were exact | | It warns only if the new version has applied an event |
| A decimal comma got the advice to list it in `no_data`; table cells overlapped or were clipped | | |

## Left as it is

- An event's `unix_ms` is converted from owner time when it is logged. A meter that sent one reading between two outages had the second start 2 ms before the first end. The log's order is right.
- A mapping reads no local date formats such as `09.01.2027 13:00`, which a spreadsheet writes. They are refused by line.
- After the upgrade, 122 `feed_lost` events were followed by 1,090 `feed_restored`, one for each fall of the count.
- One run of the console's tests failed in a new network namespace. That was Chromium's `ERR_NETWORK_CHANGED`, which recurred in 1 of 14 runs there, and not the console.
