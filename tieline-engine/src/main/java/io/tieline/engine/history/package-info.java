/**
 * The stored readings of partitions. {@link io.tieline.engine.history.ReadingHistory} is the
 * replicated state. {@link io.tieline.engine.history.PartitionHistory} does a replica's work on it:
 * look-ups, reads, sealing, copies, repair and retention. See docs/history.md.
 */
package io.tieline.engine.history;
