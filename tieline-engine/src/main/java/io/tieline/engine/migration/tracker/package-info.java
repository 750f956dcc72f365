/**
 * Exactly-once detection of events by (source, generation, sequence), in bounded memory.
 *
 * <p>{@code SequenceTracker} is the entry point. A {@code History} describes saved sequences by the
 * steps between them. Its newest steps, the tail, are in flat arrays that {@code TailEditor}
 * updates in place. {@code HistoryEditor} decodes the source for any other event. The older ones
 * are in a {@code PageList}, whose size {@code GapRetention} limits. {@code EventOrder} decides
 * whether an event that is out of order is late or a contradiction, and {@code ResendClassifier}
 * whether one with a saved identity is a duplicate. Both consult {@code RecentEvents}.
 */
package io.tieline.engine.migration.tracker;
