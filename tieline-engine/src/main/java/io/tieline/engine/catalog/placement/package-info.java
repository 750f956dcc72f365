/** Decides which views share a partition, and which nodes hold its replicas. */
package io.tieline.engine.catalog.placement;
