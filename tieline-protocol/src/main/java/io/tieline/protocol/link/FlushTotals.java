package io.tieline.protocol.link;

/**
 * What the publishers of one class of subscribers have sent.
 *
 * @param waitNs the total time from each request for a flush to that flush
 */
public record FlushTotals(long flushCount, long waitNs) {}
