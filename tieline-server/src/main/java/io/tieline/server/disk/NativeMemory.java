package io.tieline.server.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tieline.runtime.disk.AlignedBuffer;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;

/**
 * Allocates aligned buffers. On Linux, large ones ask for transparent huge pages, because direct
 * I/O pins and submits each page separately.
 */
@SuppressWarnings("restricted")
final class NativeMemory {
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final Cleaner CLEANER = Cleaner.create();

  private NativeMemory() {}

  /** Returns zeroed memory, which is also freed once the buffer is unreachable. */
  @SuppressWarnings("MustBeClosedChecker") // The deallocator closes the arena.
  static AlignedBuffer allocateBuffer(int byteCount, int alignmentBytes) {
    Arena arena = Arena.ofShared();
    MemorySegment memory =
        IS_LINUX && byteCount % HUGE_PAGE_BYTES == 0
            ? allocateHugePages(byteCount, arena)
            : arena.allocate(byteCount, alignmentBytes);
    ByteBuffer bytes = memory.asByteBuffer();
    return new AlignedBuffer(bytes, CLEANER.register(bytes, arena::close)::clean);
  }

  private static MemorySegment allocateHugePages(long byteCount, Arena arena) {
    MemorySegment address =
        (MemorySegment)
            callFunction(
                "aligned_alloc",
                FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG),
                (long) HUGE_PAGE_BYTES,
                byteCount);
    if (address.equals(MemorySegment.NULL)) {
      throw new OutOfMemoryError("cannot allocate " + byteCount + " bytes for the log");
    }
    // If the kernel refuses, the memory has ordinary pages.
    callFunction(
        "madvise",
        FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
        address,
        byteCount,
        MADV_HUGEPAGE);
    return address
        .reinterpret(
            byteCount,
            arena,
            memory -> callFunction("free", FunctionDescriptor.ofVoid(ADDRESS), memory))
        .fill((byte) 0);
  }

  private static Object callFunction(String name, FunctionDescriptor type, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      return linker
          .downcallHandle(linker.defaultLookup().findOrThrow(name), type)
          .invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call the C function " + name, failure);
    }
  }
}
