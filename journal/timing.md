# Timing on real processes

`verify cluster --tls` with 12 to 16 nodes on 8 cores failed its speed checks in 10 of 12 runs. The suspects were TLS
handshakes, redials, the collector, snapshots and the checker itself.

## The CPU goes to the JIT compiler

CPU by thread, for seed 744 with 16 nodes, 90 s of faults, on 8 cores of a shared machine:

| Threads | CPU-seconds of 1,023 |
|---|---|
| The nodes' optimizing compilers | 384 |
| Their event loops; HTTP loops | 170; 110 |
| Their first-tier compilers; start-up | 62; 48 |
| The checker | 151 |
| TLS handshakes | 20 |
| The nodes' collectors | 5 |

The collector was innocent. All 8 cores were busy for the first 65 s, with 48 compiler threads that never block beside
the loops. The JDK's TLS made it worse in both directions: its cryptography is slow until that compiler has compiled it,
and it adds to the compiler's queue. Nodes now use BoringSSL, and run the compiler at nice 10.

## Redials

Each of four services dialled each cut peer five times a second. `DialThrottle` replaces that by 40 probes a second per
process. A backoff per peer would be simpler, but it adds its interval to every heal. Here the first probe that succeeds
redials all peers, so a heal of many peers is noticed within 25 ms.
