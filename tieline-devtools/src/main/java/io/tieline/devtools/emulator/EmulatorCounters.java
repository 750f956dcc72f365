package io.tieline.devtools.emulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The emulator's status, in a memory-mapped file that other processes read. */
public final class EmulatorCounters {
  private static final VarHandle LONG =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int REVISION_OFFSET = 0;
  private static final int CROSS_SITE_BYTES_OFFSET = 8;
  private static final int HEALED_PATH_BYTES_OFFSET = 16;

  private final ByteBuffer memory;

  public EmulatorCounters(Path directory) {
    try (FileChannel file =
        FileChannel.open(
            directory.resolve("network.counters"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      memory = file.map(FileChannel.MapMode.READ_WRITE, 0, 3 * Long.BYTES);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the revision of the {@link NetworkState} in force. */
  public long getRevision() {
    return (long) LONG.getVolatile(memory, REVISION_OFFSET);
  }

  /** Returns the TCP payload that has been delivered between sites, in both directions. */
  public long getCrossSiteBytes() {
    return (long) LONG.getVolatile(memory, CROSS_SITE_BYTES_OFFSET);
  }

  /** Returns the part of {@link #getCrossSiteBytes} on paths that had been blocked before. */
  public long getHealedPathBytes() {
    return (long) LONG.getVolatile(memory, HEALED_PATH_BYTES_OFFSET);
  }

  void setRevision(long revision) {
    LONG.setVolatile(memory, REVISION_OFFSET, revision);
  }

  void addCrossSiteBytes(long byteCount, boolean healedPath) {
    LONG.getAndAdd(memory, CROSS_SITE_BYTES_OFFSET, byteCount);
    if (healedPath) {
      LONG.getAndAdd(memory, HEALED_PATH_BYTES_OFFSET, byteCount);
    }
  }
}
