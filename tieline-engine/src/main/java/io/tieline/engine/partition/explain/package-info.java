/** Finds the inputs, links and feeds that make a view stale or degraded, across partitions. */
package io.tieline.engine.partition.explain;
