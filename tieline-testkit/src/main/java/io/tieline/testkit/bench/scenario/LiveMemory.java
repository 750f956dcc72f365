package io.tieline.testkit.bench.scenario;

import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The live heap objects and the direct buffers of a local cluster's nodes, from {@code jcmd}. */
record LiveMemory(long heapBytes, long directBytes) {
  /** The option that the nodes need. */
  static final String JVM_OPTION = "-XX:NativeMemoryTracking=summary";

  private static final Pattern HEAP_BYTES = Pattern.compile("(?m)^Total\\s+\\d+\\s+(\\d+)");
  private static final Pattern DIRECT_BYTES =
      Pattern.compile("Other \\(reserved=\\d+, committed=(\\d+)");

  /** Returns the sum over all nodes. Each node pauses for a full collection. */
  static LiveMemory measure(LocalCluster cluster) throws IOException, InterruptedException {
    return new LiveMemory(
        sumMatches(cluster, HEAP_BYTES, "GC.class_histogram"),
        sumMatches(cluster, DIRECT_BYTES, "VM.native_memory summary scale=1"));
  }

  long sumBytes() {
    return heapBytes + directBytes;
  }

  private static long sumMatches(LocalCluster cluster, Pattern pattern, String command)
      throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    List<Process> processes = new ArrayList<>();
    for (LocalNode node : cluster.getNodes()) {
      processes.add(
          new ProcessBuilder(jcmd, Long.toString(node.pid()), command)
              .redirectErrorStream(true)
              .start());
    }
    long sum = 0;
    for (Process process : processes) {
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      Matcher matcher = pattern.matcher(output);
      if (process.waitFor() != 0 || !matcher.find()) {
        throw new IOException("jcmd " + command + " failed: " + output.lines().limit(3).toList());
      }
      sum += Long.parseLong(matcher.group(1));
    }
    return sum;
  }
}
