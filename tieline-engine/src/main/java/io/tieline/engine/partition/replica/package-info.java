/**
 * A partition's state machine. It passes each log entry to the graph, the rule book or the topology
 * change in progress. Every replica runs this code, and equal logs give equal snapshots.
 */
package io.tieline.engine.partition.replica;
