package io.tieline.server;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the scheduling priority of the optimizing JIT compiler on Linux.
 *
 * <p>It uses over 20 s of CPU in a node's first minutes, in threads that never block. On a machine
 * without idle cores they would delay the heartbeats of this node and of its neighbours; see
 * journal/timing.md. The JVM's own option for this also resets the priority of every other thread.
 */
final class CompilerPriority {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompilerPriority.class);
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final int PRIO_PROCESS = 0;

  /** A tenth of the usual weight. With less, a compiler that holds a JVM lock delays safepoints. */
  private static final int NICE_VALUE = 10;

  private CompilerPriority() {}

  /** Affects the threads that exist now, which under {@code jvm.options} are all. */
  static void lowerPriority() {
    if (!Files.isDirectory(THREAD_DIRECTORY)) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREAD_DIRECTORY)) {
      Linker linker = Linker.nativeLinker();
      ValueLayout integer = ValueLayout.JAVA_INT;
      MethodHandle setPriority =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.ofVoid(integer, integer, integer));
      for (Path thread : threads) {
        if (isOptimizingCompiler(thread)) {
          int threadId = Integer.parseInt(thread.getFileName().toString());
          setPriority.invokeExact(PRIO_PROCESS, threadId, NICE_VALUE);
        }
      }
    } catch (Throwable failure) {
      LOGGER.warn("cannot lower the priority of the JIT compiler: {}", failure.toString());
    }
  }

  private static boolean isOptimizingCompiler(Path thread) throws IOException {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (NoSuchFileException exception) {
      return false;
    }
  }
}
