package io.tieline.protocol.ingest;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a broker source has counted since its previous report. A source has no HTTP port, so the
 * node that receives the report exports the counts as metrics.
 */
public record SourceReport(
    Map<EventResult, Long> rejectionCounts, Map<Warning, Long> warningCounts) {
  public static final String METHOD = "source.report";

  /** A sign that the source has not received every message that was published. */
  public enum Warning {
    /** The session's queue at an MQTT broker may have been full. */
    QUEUE_LIMIT,

    /** An MQTT message has QoS 0, so the broker would not have stored it for an absent source. */
    QOS_0,

    /** A sequence is missing in or after a backlog. */
    SKIPPED_SEQUENCE,

    /** An MQTT broker has lost the session or its subscriptions. */
    LOST_SESSION,

    /** A topic filter has delivered no message. */
    IDLE_FILTER,

    /** A Kafka offset is in a batch that fails its checksum. */
    CORRUPT_RECORD,
    /** An MQTT source could not keep events whose sources the topology lacks. */
    DISCARDED_UNKNOWN
  }

  public static SourceReport read(WireReader input) {
    return new SourceReport(
        readCounts(input, EventResult.values()), readCounts(input, Warning.values()));
  }

  public boolean isEmpty() {
    return rejectionCounts.isEmpty() && warningCounts.isEmpty();
  }

  public WireWriter write(WireWriter output) {
    writeCounts(output, rejectionCounts);
    writeCounts(output, warningCounts);
    return output;
  }

  private static <K extends Enum<K>> Map<K, Long> readCounts(WireReader input, K[] keys) {
    Map<K, Long> counts = new TreeMap<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      counts.put(input.readEnum(keys), input.readVarLong());
    }
    return counts;
  }

  private static void writeCounts(WireWriter output, Map<? extends Enum<?>, Long> counts) {
    output.writeVarLong(counts.size());
    counts.forEach((key, count) -> output.writeVarLong(key.ordinal()).writeVarLong(count));
  }
}
