package io.tieline.protocol.ingest;

/**
 * The state at {@code nowNs} of the events whose source may be in one site.
 *
 * @param oldestNs when the oldest one without a result was accepted, or {@link Long#MAX_VALUE}
 * @param refusalNs when one was last refused, or {@link Long#MIN_VALUE}
 */
public record SiteProgress(long nowNs, long oldestNs, long refusalNs) {
  /** Returns the progress of the events of two streams. */
  public SiteProgress mergeWith(SiteProgress other) {
    return new SiteProgress(
        Math.max(nowNs, other.nowNs),
        Math.min(oldestNs, other.oldestNs),
        Math.max(refusalNs, other.refusalNs));
  }
}
