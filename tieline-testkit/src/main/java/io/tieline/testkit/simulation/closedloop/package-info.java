/**
 * The closed-loop workload: a rule's commands switch a breaker that de-energizes the rule's own
 * meters, while an operator edits the rule and moves its view.
 */
package io.tieline.testkit.simulation.closedloop;
