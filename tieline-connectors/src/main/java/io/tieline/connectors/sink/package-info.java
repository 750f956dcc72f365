/**
 * Sinks that copy views and events into other systems. They read the same links and cursors as any
 * client, so the cluster keeps no queue for them.
 */
package io.tieline.connectors.sink;
