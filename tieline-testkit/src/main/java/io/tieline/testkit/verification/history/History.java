package io.tieline.testkit.verification.history;

import io.tieline.devtools.process.JsonFiles;
import io.tieline.grid.topology.Topology;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Everything that the clients of one run sent and received.
 *
 * @param startUnixMs the wall clock at time 0
 * @param readyMs when every copy was fresh for the first time
 * @param loadEndMs when the gateways stopped producing readings
 * @param sentMs by meter and sequence, the time before the first attempt, or {@link #NEVER}
 * @param acknowledgedMs by meter and sequence, the time after the first acknowledgement
 * @param withdrawnMs by meter and sequence, the time of an acknowledgement that a site later lost
 * @param measurements by the index of a scripted meter, in the order of their sequences from 1
 * @param violations those that a client saw in a single reply
 */
public record History(
    int formatVersion,
    Topology topology,
    Map<String, String> nodeSites,
    long startUnixMs,
    int readyMs,
    int loadEndMs,
    int endMs,
    List<int[]> sentMs,
    List<int[]> acknowledgedMs,
    Map<Integer, Map<Integer, Integer>> withdrawnMs,
    Map<Integer, List<Measurement>> measurements,
    List<Scenario> scenarios,
    List<Copy> copies,
    List<Post> posts,
    List<Command> commands,
    List<Fault> faults,
    List<Violation> violations) {
  public static final int FORMAT_VERSION = 2;
  public static final int NEVER = Integer.MAX_VALUE;

  public History {
    withdrawnMs = Objects.requireNonNullElse(withdrawnMs, Map.of());
  }

  /**
   * A client that reads through any node of {@code site}, or only through {@code node} unless that
   * is empty.
   *
   * @param slow whether it stops reading at times, and so need not be fresh
   */
  public record Reader(String name, String site, String node, boolean slow) {
    /** Starts the name of each reader on the Java client. */
    public static final String JAVA_PREFIX = "java@";
  }

  /** One reader's reads of one view, in order. */
  public record Copy(Reader reader, String view, List<Read> reads) {
    public String formatName() {
      return view + " at " + reader.name();
    }

    /** Returns the reads that started at {@code timeMs} or later. */
    public List<Read> listReadsFrom(long timeMs) {
      int index =
          Collections.binarySearch(
              reads,
              Read.createUnavailable((int) timeMs, (int) timeMs),
              (read, key) -> read.startMs() < key.startMs() ? -1 : 1);
      return reads.subList(-index - 1, reads.size());
    }
  }

  /** The start of a scenario. It only explains violations; no check depends on it. */
  public record Scenario(String view, int startMs, String description) {}

  /** An HTTP request to {@code node} with readings of {@code site}. Status 0 means no reply. */
  public record Post(
      String node, String site, int startMs, int endMs, int status, int acknowledgedCount) {}

  /** One delivery of a rule's command. */
  public record Command(int receivedMs, CommandBody body) {}

  /** The body that docs/rules.md describes. */
  public record CommandBody(
      String id,
      long sequence,
      String rule,
      String action,
      String view,
      long version,
      String status,
      long ageMs,
      long value,
      long decidedUnixMs,
      long expiresUnixMs) {}

  /** Returns a suffix for a message, with the last scenario of {@code view} by {@code timeMs}. */
  public String describeScenario(String view, int timeMs) {
    return scenarios.reversed().stream()
        .filter(scenario -> scenario.view().equals(view) && scenario.startMs() <= timeMs)
        .findFirst()
        .map(scenario -> "; scenario from " + scenario.startMs() + " ms: " + scenario.description())
        .orElse("");
  }

  public static History read(Path file) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file), 1 << 16)) {
      History history = JsonFiles.MAPPER.readValue(input, History.class);
      if (history.formatVersion != FORMAT_VERSION) {
        throw new IOException(
            file + " has format version " + history.formatVersion + ", expected " + FORMAT_VERSION);
      }
      return history;
    }
  }

  /** Returns this history with the faults of a JSON array, whose times are Unix milliseconds. */
  public History addExternalFaults(Path file) throws IOException {
    List<Fault> allFaults = new ArrayList<>(faults);
    for (Fault fault : JsonFiles.read(file, Fault[].class)) {
      List<String> names = new ArrayList<>(fault.stoppedNodes());
      names.addAll(fault.slowNodes());
      fault.blocks().forEach(block -> names.addAll(List.of(block.from(), block.to())));
      names.removeIf(name -> nodeSites.containsKey(name) || nodeSites.containsValue(name));
      if (!names.isEmpty() || !fault.overlaps(startUnixMs, startUnixMs + endMs)) {
        throw new IOException(
            "%s: %s is outside the run, which began at Unix time %d ms, or has the unknown names %s"
                .formatted(file, fault.formatSummary(), startUnixMs, names));
      }
      allFaults.add(fault.shiftTimes(-startUnixMs));
    }
    return new History(
        formatVersion,
        topology,
        nodeSites,
        startUnixMs,
        readyMs,
        loadEndMs,
        endMs,
        sentMs,
        acknowledgedMs,
        withdrawnMs,
        measurements,
        scenarios,
        copies,
        posts,
        commands,
        allFaults,
        violations);
  }

  /** Writes gzipped JSON. */
  public void write(Path file) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file), 1 << 16)) {
      JsonFiles.MAPPER.writeValue(output, this);
    }
  }
}
