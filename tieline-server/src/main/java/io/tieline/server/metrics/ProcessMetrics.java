package io.tieline.server.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What the JVM and the operating system know about the process. */
final class ProcessMetrics {
  private static final Path STATUS_FILE = Path.of("/proc/self/status");

  private ProcessMetrics() {}

  static void registerMeters(MeterRegistry registry, Path dataDirectory) {
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    new DiskSpaceMetrics(dataDirectory.toFile()).bindTo(registry);
    FunctionCounter.builder(
            "process.cpu.seconds",
            ProcessHandle.current(),
            process ->
                process
                    .info()
                    .totalCpuDuration()
                    .map(time -> time.toNanos() / 1e9)
                    .orElse(Double.NaN))
        .description("User and system CPU time")
        .register(registry);
    FunctionCounter.builder(
            "jvm.gc.seconds",
            ProcessHandle.current(),
            process ->
                ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum()
                    / 1e3)
        .description("Time in garbage collection")
        .register(registry);
    if (Files.exists(STATUS_FILE)) {
      Gauge.builder("process.resident.memory.bytes", ProcessMetrics::readResidentBytes)
          .description("Resident set size")
          .register(registry);
    }
  }

  private static double readResidentBytes() {
    try (Stream<String> lines = Files.lines(STATUS_FILE)) {
      return lines
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToDouble(line -> 1024 * Double.parseDouble(line.replaceAll("\\D", "")))
          .findFirst()
          .orElse(Double.NaN);
    } catch (IOException exception) {
      return Double.NaN;
    }
  }
}
