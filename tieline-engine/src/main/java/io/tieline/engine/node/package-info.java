/** The composition of one node from replication, partitions, the catalog, links and ingest. */
package io.tieline.engine.node;
