package io.tieline.server.http;

import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.runtime.HeapShare;
import java.util.ArrayDeque;

/**
 * Reuses the buffers of parsed events. A buffer lives until its commit, so a new one for each
 * request would be promoted to the old generation. Belongs to the HTTP thread.
 */
final class EventBufferPool {
  private static final long MAX_BUFFER_BYTES = 6 << 20;
  private static final long MAX_FREE_BYTES =
      Math.min(24 << 20, HeapShare.POOL.computeBytes(Runtime.getRuntime().maxMemory()));
  private static final int MAX_FREE_COUNT = 256;

  private final ArrayDeque<EventBuffer> freeBuffers = new ArrayDeque<>();
  private long freeBytes;

  EventBuffer acquireBuffer(int fieldCount) {
    EventBuffer buffer = freeBuffers.poll();
    freeBytes -= buffer == null ? 0 : buffer.getCapacityBytes();
    return buffer != null && buffer.getFieldCount() == fieldCount
        ? buffer
        : new EventBuffer(fieldCount);
  }

  void releaseBuffer(EventBuffer buffer) {
    long capacityBytes = buffer.getCapacityBytes();
    if (capacityBytes <= Math.min(MAX_BUFFER_BYTES, MAX_FREE_BYTES - freeBytes)
        && freeBuffers.size() < MAX_FREE_COUNT) {
      buffer.clear();
      freeBuffers.push(buffer);
      freeBytes += capacityBytes;
    }
  }
}
