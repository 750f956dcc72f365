/**
 * A workload of faulty meters and gateways, and checks of reads and commands against what the
 * meters measured. Uses no product state.
 */
package io.tieline.testkit.simulation.groundtruth;
