# Sealing and encoding segments

**Problem.** Store 1M readings/s in at most 5 B each, including the saved time, outside the event loop. A prototype sealed four fixed columns in 37 ns.
All times here are thread CPU time on cores shared with other work, and varied by a third between runs. `SegmentBenchmark` has 31,250 meters that report every 2 s, half without sequences.

## Minutes at once, or 8 s and merges

| Per reading | Usual values | Noisy values | CPU | Unsealed, per partition | Copied to each replica |
|---|---|---|---|---|---|
| Seal 8 s | 5.93 B | 8.24 B | 240 ns | 1.5 MB | 5.9 B |
| and merge to 64 s | 3.53 | 5.57 | + 195 | | + 3.5 |
| and merge to 512 s | 3.44 | 5.42 | + 115 | | + 3.4 |
| Seal 64 s at once | 3.53 | 5.58 | 195 | 12 MB | 3.5 |
| Seal 256 s at once | 3.45 | 5.42 | 165 | 49 MB | 3.5 |

Sealing minutes at once takes a third of the CPU and of the copies. But the unsealed readings [are in every checkpoint](store-replication.md), and would otherwise have to be
replayed at a failover: 780 MB for an owner of 16 such partitions. A standby also needs the readings every 8 s. Failover time ranks above CPU, so we seal every 8 s.
A light partition needs merges in any case, or it would have 2,400 files a week.

The second merge saves few bytes. It keeps a week at about 1,200 files, and a look-up at few segments.

## Sorting

| Seal of 8 s; of 64 s | |
|---|---|
| Decode into one table, sort indexes, gather | 208; 219 ns, without the decoding. The table is a humongous allocation of 9 MB |
| No table: read each row from its packed batch (commit "Try sealing by random access to the packed batches") | 333; 997 ns. The guess was that 1.5 MB would stay in the cache, but a row touches a line per column |
| **Sort the series first, then decode in order and scatter into small chunks** | 170; 140 ns, before exceptions were added |

## Outliers

The first encoding gave each block of a column one bit width. The benchmark showed 3.6 B, but a real cluster under the load generator took 8.0 to 9.7 B. Its late
readings differ from their neighbours in every column, and its size limit prevented most merges. With exceptions for outliers, and segments of up to a third of a
replica's share, a run at half the rate took 5.1 to 5.4 B; the two changes were not measured separately. In the benchmark exceptions and a better choice of slope gave 3.60 to 3.44 B, for about 30% more CPU.

The generator's voltage is uniform over 14 bits and its power over 9, so with both times it has about 4 B of entropy. The target of 5 B is met for usual values, and missed for these and for the noisy profile.

## Searching a page

Looking up 1.5% of 200,000 readings/s took 0.6 cores, about 200 µs each. Reading the file was 4% of that. The rest walked the parameters of up to 255 earlier blocks, with a linear
search for each exception. With the bit length of each 16 blocks, which costs 0.08 B per reading before the first merge, and a binary search, one series in one segment takes 3 µs, or 11 µs
with 256 readings. In the first 76 s of a cluster at 250,000 readings/s, the search thread then took 0.08 cores.

## Shuffled backfill

`bench backfill` sends an hour of readings without sequences in random order, so each overlaps every segment of its meter. With 100,000 meters it saved about 10,000 readings/s,
against 146,000 before look-ups, and ended with 38% unsaved. Decoding only timestamps, unless one equals the reading's, gave 53,000/s and a correct run with 40,000 meters.
With 100,000 meters, beside another cluster, it had not finished after four minutes. The work per
reading still grows with the meter's stored readings in that range; backfill in order of time overlaps few segments.

## Groups instead of blocks

Sealing and both merges took about 550 ns per reading, against the prototype's 37. Most of it was per block and column, which blocks of four readings multiply. A column now has one
array of first values, and packs the differences in groups of 64 whatever their series. The machine was busier than for the tables above, so compare only within this one.

| `SegmentBenchmark`, usual values | Seal 8 s | Merge to 64 s | Merge to 512 s | Bytes after each; with noisy values |
|---|---|---|---|---|
| Parameters per block | 332 ns | 270 | 150 | 5.93, 3.53, 3.44; 8.24, 5.57, 5.42 |
| **Groups, and a prefetch in the sort** | 192 | 133 | 78 | 4.93, 3.72, 3.61; 6.77, 5.71, 5.56 |
| Also sorting in 32 bits per value (commit "Try sorting a seal's rows in 32 bits per value") | 217 | | | The packing cost what the smaller table saved |

Merged segments lose 0.17 B without the linear predictor. A merged segment is now merged again only if that joins four; a busy partition used to rewrite everything to join two.

What remains is memory traffic: half of a seal is the scatter of 72 B rows. Columns that stay packed until the page is encoded, and merges that copy groups, are untried.

## A small limit

`history/long_runs.py` ran one site with 500,000 meters and a limit of 256 MiB for 330 s, on too few shared cores. The sampled disk use stayed within the limit, and the three nodes' RSS went from 3.0 to 3.2 GiB
once it was reached. **A reading took 7.0 to 7.7 B, which misses the target.** The overloaded site never caught up with its resends, about 720 of which got `expired`, and the final check timed out.
[Look-up cost](lookup-cost.md) has the later fix for shuffled backfill.

On 10 idle cores, with 128 MiB for 120 s, the run was correct and nothing expired. Disk use stayed within the limit and RSS at 2.0 to 2.1 GiB; a reading took 6.7 to 7.1 B in the last quarter.
With `--former-command`, such a site of 0.2.0 served a region with its full count 25.6 s after the stop, on shared cores. Neither has run with 2M meters.
