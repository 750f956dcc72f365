/** The messages and log entries of a topology change, as one partition sees them. */
package io.tieline.engine.partition.change;
