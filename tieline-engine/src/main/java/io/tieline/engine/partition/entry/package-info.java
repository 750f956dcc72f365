/** The types of a partition's log entries. */
package io.tieline.engine.partition.entry;
