/**
 * The outages workload: fast, slow and energy-only meters lose their supply and restart their
 * counters, while their gateway stops, restarts or is replaced, and their transformers move.
 */
package io.tieline.testkit.simulation.outages;
