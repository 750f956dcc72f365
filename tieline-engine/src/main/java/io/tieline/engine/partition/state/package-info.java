/**
 * A partition's replicated state, and the log entries that change it. Every replica runs this code,
 * and equal logs give equal snapshots.
 */
package io.tieline.engine.partition.state;
