/** Calls the owners of partitions, and reads their status and archived changes. */
package io.tieline.engine.topology.client;
