/**
 * Changes the topology of a running cluster: reads it, plans the edits of its partitions, commits
 * them, and completes them on the nodes. docs/formats/topology.md describes the protocol.
 */
package io.tieline.engine.topology;
