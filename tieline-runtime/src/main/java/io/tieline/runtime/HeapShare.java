package io.tieline.runtime;

/**
 * The share of the maximum heap that each kind of client-driven state may take. Each kind also has
 * a fixed upper limit, or is bounded by the number of connections. Together they are bounded by the
 * {@link HeapBudget}. See docs/security.md.
 */
public enum HeapShare {
  /** HTTP bodies and their parsed events. */
  REQUESTS(25),
  /** Events in a router that have no result yet. */
  ROUTER_BUFFER(20),
  /** The links that a node serves to clients, and their copies. */
  LINKS(25),
  /** The cached routes of sources. */
  ROUTES(16),
  /** The unapplied input and unwritten output of WebSockets. */
  SOCKET_BUFFERS(10),
  /** The open connections of one port. */
  CONNECTIONS(8),
  /** The look-ups that a node answers for its site. */
  LOOKUPS(10),
  /** The links that single reads have opened. */
  CACHED_READS(6),
  /** The cache of unknown ids. It holds those of the largest request. */
  UNKNOWN_IDS(12),
  /** One pool of reusable buffers. */
  POOL(4);

  private final int percent;

  HeapShare(int percent) {
    this.percent = percent;
  }

  public long computeBytes(long maxHeapBytes) {
    return maxHeapBytes / 100 * percent;
  }

  /**
   * Returns the part that is available even above the common ceiling, so that no kind of work
   * starves. A refused socket buffer closes a connection, so that whole share is guaranteed.
   */
  long computeGuaranteedBytes(long maxHeapBytes) {
    return computeBytes(maxHeapBytes) / (this == SOCKET_BUFFERS ? 1 : 8);
  }

  /** Returns how many elements of {@code elementBytes} fit, up to {@code maxCount}. */
  public int computeCount(long maxHeapBytes, int elementBytes, int maxCount) {
    return (int) Math.min(maxCount, computeBytes(maxHeapBytes) / elementBytes);
  }
}
