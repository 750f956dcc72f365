/** The overload workload: transformers move while their readings wait for tens of seconds. */
package io.tieline.testkit.simulation.overload;
