/** Finds the changes that a recovered partition has missed, and plans the edits that repair it. */
package io.tieline.engine.topology.reconciliation;
