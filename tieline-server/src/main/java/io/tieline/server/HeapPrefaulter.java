package io.tieline.server;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux allocate the pages of the initial heap, which does not change their content.
 *
 * <p>Otherwise a garbage collection is the first to write to them. On a virtual machine those page
 * faults double its pause; see journal/gc-pauses.md. The JVM's {@code AlwaysPreTouch} would delay
 * the start, and lengthen each pause in which the heap grows.
 */
final class HeapPrefaulter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeapPrefaulter.class);
  private static final Path MAPS_FILE = Path.of("/proc/self/maps");

  /** Kernels before 5.14 refuse it. */
  private static final int MADV_POPULATE_WRITE = 23;

  /** One huge page. Other threads cannot map memory during a call. */
  private static final long STEP_BYTES = 2 << 20;

  record Mapping(long address, long byteCount) {}

  private HeapPrefaulter() {}

  static void startThread() {
    if (Files.isReadable(MAPS_FILE)) {
      Thread.ofPlatform().name("tieline-prefault").daemon().start(HeapPrefaulter::prefaultHeap);
    }
  }

  private static void prefaultHeap() {
    try {
      List<String> mapLines = Files.readAllLines(MAPS_FILE, StandardCharsets.ISO_8859_1);
      Mapping heap = findHeapMapping(mapLines, Runtime.getRuntime().totalMemory());
      if (heap != null) {
        populatePages(heap);
      }
    } catch (Throwable failure) {
      LOGGER.warn("cannot allocate the pages of the heap: {}", failure.toString());
    }
  }

  /**
   * Returns an anonymous, writable mapping of nearly {@code heapBytes}, or null. The JDK's archived
   * objects are in a region apart from the others.
   */
  static @Nullable Mapping findHeapMapping(List<String> mapLines, long heapBytes) {
    for (String line : mapLines) {
      // The start, the end, the permissions, the offset, the device, the inode and maybe a name.
      String[] fields = line.replaceFirst("-", " ").split(" +");
      long address = Long.parseUnsignedLong(fields[0], 16);
      long byteCount = Long.parseUnsignedLong(fields[1], 16) - address;
      if (byteCount <= heapBytes
          && byteCount > heapBytes / 10 * 9
          && fields[2].equals("rw-p")
          && fields[5].equals("0")) {
        return new Mapping(address, byteCount);
      }
    }
    return null;
  }

  /** Stops at the first failure, as after the heap has shrunk. */
  private static void populatePages(Mapping mapping) throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(
                ValueLayout.JAVA_INT,
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_INT));
    int result = 0;
    for (long offset = 0; offset < mapping.byteCount && result == 0; offset += STEP_BYTES) {
      long stepBytes = Math.min(STEP_BYTES, mapping.byteCount - offset);
      result = (int) madvise.invokeExact(mapping.address + offset, stepBytes, MADV_POPULATE_WRITE);
    }
  }
}
