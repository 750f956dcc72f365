package io.tieline.raft.storage;

import io.tieline.runtime.wire.WireReader;

/**
 * One entry of a group's log. {@code kind} is between 0 and 127 and, like {@code payload}, opaque
 * to storage.
 */
public record LogEntry(long index, long term, int kind, byte[] payload) {
  /** Returns a reader of the payload, which is valid until the current callback returns. */
  public WireReader openPayload() {
    return new WireReader(payload);
  }
}
