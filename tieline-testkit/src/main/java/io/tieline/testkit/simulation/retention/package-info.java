/**
 * The retention workload: readings expire and segments are lost, while meters with wrong clocks
 * restart their counters, move, and are sent to two nodes at once.
 */
package io.tieline.testkit.simulation.retention;
