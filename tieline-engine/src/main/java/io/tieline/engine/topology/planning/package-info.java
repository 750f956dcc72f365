/** Computes the edits of each partition from the current topology and the requested one. */
package io.tieline.engine.topology.planning;
