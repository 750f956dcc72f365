package io.tieline.connectors;

/**
 * What a source has done since it started.
 *
 * @param rejectedCount invalid events, and messages whose rest could not be parsed
 */
public record SourceCounts(
    long messageCount, long savedCount, long duplicateCount, long rejectedCount) {}
