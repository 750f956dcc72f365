/**
 * The moves workload: meters change their partitions repeatedly while their stored readings are
 * being imported, and a gateway resends those readings.
 */
package io.tieline.testkit.simulation.moves;
