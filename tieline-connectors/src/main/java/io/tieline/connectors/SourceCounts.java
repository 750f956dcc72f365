package io.tieline.connectors;

/**
 * What a source has done since it started.
 *
 * @param rejectedCount events that are invalid or cannot be parsed
 * @param missingCount sequences that are missing in or after a backlog at an MQTT broker
 */
public record SourceCounts(
    long messageCount,
    long savedCount,
    long duplicateCount,
    long rejectedCount,
    long missingCount) {}
