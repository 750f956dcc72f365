/** A cluster of production nodes and clients in virtual time, for the simulator and for tests. */
package io.tieline.testkit.simulation.cluster;
