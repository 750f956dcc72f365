package io.tieline.protocol.ingest;

import org.jspecify.annotations.Nullable;

/**
 * Events that get one reply by a deadline, as in an HTTP request.
 *
 * @param events must not change until the reply; the tags are ignored
 * @param feed empty for none
 * @param confirmedToken states that every current event which the feed had when it received this
 *     token is acknowledged or is in {@code events}; backfill takes only its instance id
 */
public record IngestRequest(
    int typeIndex,
    EventBuffer events,
    String feed,
    boolean backfill,
    @Nullable FeedToken confirmedToken,
    long timeoutNs) {}
