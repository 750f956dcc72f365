/**
 * The true history of a simulation, and the checks of each read against it. Uses no product state.
 */
package io.tieline.testkit.simulation.oracle;
