package io.tieline.raft;

import io.tieline.runtime.wire.WireWriter;

/** A reusable buffer for one group's state at a time. It avoids a writer's growth by doubling. */
final class StateBuffer {
  private WireWriter writer = new WireWriter(0);

  /** Returns the emptied buffer, with room for slightly more than {@code expectedBytes}. */
  WireWriter resetWriter(int expectedBytes) {
    if (writer.getArray().length < expectedBytes + expectedBytes / 16) {
      writer = new WireWriter(expectedBytes + expectedBytes / 8);
    }
    return writer.reset();
  }

  WireWriter getWriter() {
    return writer;
  }
}
