/** The simulated users: a random grid, the writers of its readings and the readers of its views. */
package io.tieline.testkit.simulation.workload;
