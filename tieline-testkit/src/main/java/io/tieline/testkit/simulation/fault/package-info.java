/** Random faults of nodes, disks, clocks, networks and clients, within the fault model. */
package io.tieline.testkit.simulation.fault;
