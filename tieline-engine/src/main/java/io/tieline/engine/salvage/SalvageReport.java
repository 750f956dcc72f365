package io.tieline.engine.salvage;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a salvage has done so far.
 *
 * @param rejectedCounts by reason
 * @param problems what could not be read or sent
 */
public record SalvageReport(
    long savedCount, long duplicateCount, Map<String, Long> rejectedCounts, List<String> problems) {
  public static final SalvageReport EMPTY = new SalvageReport(0, 0, Map.of(), List.of());

  /** The reason for a reading whose source has since been removed and added again. */
  public static final String FORMER_DEVICE = "former_device";

  private static final int MAX_PROBLEM_COUNT = 20;

  static SalvageReport ofProblem(String problem) {
    return new SalvageReport(0, 0, Map.of(), List.of(problem));
  }

  static SalvageReport ofFailure(Throwable failure) {
    Throwable cause = AdminClient.unwrapFailure(failure);
    return ofProblem(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }

  public long countRejected() {
    return rejectedCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns whether the cluster has every reading that the salvage has covered. */
  public boolean isComplete() {
    return rejectedCounts.isEmpty() && problems.isEmpty();
  }

  public SalvageReport add(SalvageReport other) {
    Map<String, Long> counts = new TreeMap<>(rejectedCounts);
    other.rejectedCounts.forEach((reason, count) -> counts.merge(reason, count, Long::sum));
    return new SalvageReport(
        savedCount + other.savedCount,
        duplicateCount + other.duplicateCount,
        counts,
        Stream.concat(problems.stream(), other.problems.stream())
            .limit(MAX_PROBLEM_COUNT)
            .toList());
  }

  static SalvageReport read(WireReader input) {
    return new SalvageReport(
        input.readVarLong(),
        input.readVarLong(),
        MapCodec.readEntries(input, WireReader::readVarLong),
        input.readList(WireReader::readString));
  }

  WireWriter write(WireWriter output) {
    output.writeVarLong(savedCount).writeVarLong(duplicateCount);
    return MapCodec.writeEntries(output, rejectedCounts, WireWriter::writeVarLong)
        .writeList(problems, WireWriter::writeString);
  }
}
