package io.tieline.engine.history;

/**
 * Relates an export of readings to the standby of their site.
 *
 * @param standbyLagMs the standby has every reading that was acknowledged longer ago; 0 without a
 *     standby
 * @param frozen false for a trial before the sources are frozen
 * @param mayWait whether the export fails, instead of omitting readings that the standby lacks
 */
public record ExportTiming(long standbyLagMs, boolean frozen, boolean mayWait) {}
