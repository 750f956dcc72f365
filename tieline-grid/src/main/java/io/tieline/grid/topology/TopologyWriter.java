package io.tieline.grid.topology;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.tieline.csv.Ids;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Writes the topology file that {@link TopologyReader} reads. */
public final class TopologyWriter {
  private TopologyWriter() {}

  /**
   * Writes one row per meter, and closes {@code output}. A substation that a partly applied file
   * has left in two regions gets that of its first transformer, because a file can state only one.
   */
  public static void write(Topology topology, Writer output) throws IOException {
    try (CsvWriter writer = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(output)) {
      List<String> columns = new ArrayList<>(TopologyReader.REQUIRED_COLUMNS);
      columns.add(TopologyReader.RATING_COLUMN);
      boolean hasIntervals =
          topology.transformers().stream().anyMatch(member -> !member.reportIntervalsS().isEmpty());
      if (hasIntervals || topology.transformers().stream().anyMatch(Transformer::critical)) {
        columns.add(TopologyReader.CRITICAL_COLUMN);
      }
      if (hasIntervals) {
        columns.add(TopologyReader.INTERVAL_COLUMN);
      }
      writer.writeRecord(columns);
      Map<String, String> regionsBySubstation = new HashMap<>();
      for (Transformer transformer : topology.transformers()) {
        String ratingKva = formatRating(transformer.ratingVa());
        String regionId =
            regionsBySubstation.computeIfAbsent(
                transformer.substationId(), _ -> transformer.regionId());
        for (String meterId : transformer.meterIds()) {
          writer.writeRecord(
              List.of(
                      Ids.escapeId(meterId),
                      Ids.escapeId(transformer.id()),
                      Ids.escapeId(transformer.substationId()),
                      Ids.escapeId(regionId),
                      Ids.escapeId(transformer.site()),
                      ratingKva,
                      transformer.critical() ? "true" : "",
                      Objects.toString(transformer.reportIntervalsS().get(meterId), ""))
                  .subList(0, columns.size()));
        }
      }
    }
  }

  /** Three decimals would look like a thousands separator, so they get a fourth. */
  private static String formatRating(long ratingVa) {
    BigDecimal ratingKva = BigDecimal.valueOf(ratingVa, 3).stripTrailingZeros();
    return ratingVa == 0
        ? ""
        : (ratingKva.scale() == 3 ? ratingKva.setScale(4) : ratingKva).toPlainString();
  }
}
