/**
 * Reads the recorded events and samples. Rows stay in the partition that logged them, so each read
 * asks every partition, and names the sites of those that do not answer. See docs/events.md.
 */
package io.tieline.engine.timeline;
