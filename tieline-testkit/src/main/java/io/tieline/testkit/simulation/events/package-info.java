/** The events workload: the event log and the report are compared with the meters' true outages. */
package io.tieline.testkit.simulation.events;
