/** A node's view of the cluster map and of its partitions' owners. */
package io.tieline.engine.catalog.directory;
