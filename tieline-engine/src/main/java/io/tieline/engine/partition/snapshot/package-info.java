/** Encodes a table's rows in a snapshot, and the difference between two snapshots. */
package io.tieline.engine.partition.snapshot;
