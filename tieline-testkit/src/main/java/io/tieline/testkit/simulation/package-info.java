/** Runs the production cluster under seeded faults in virtual time, and checks every promise. */
package io.tieline.testkit.simulation;
