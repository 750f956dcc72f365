/**
 * The replicated state of a partition's events and samples: their unsealed rows, and the conditions
 * that have started and not ended. It runs no application code and does not know the graph.
 */
package io.tieline.engine.recording;
