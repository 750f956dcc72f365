package io.tieline.testkit.grid;

import io.tieline.api.TopologyChanges;
import io.tieline.grid.topology.MeterChanges;
import io.tieline.grid.topology.Transformer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The input of {@code topology apply --changes}. */
public final class ChangeFile {
  private ChangeFile() {}

  /**
   * Writes and parses the file that moves meters and transformers from {@code before} to {@code
   * after}. Both lists have the same transformers in the same order.
   */
  public static TopologyChanges createChanges(
      List<Transformer> before,
      List<Transformer> after,
      List<String> sites,
      Map<String, String> settings) {
    List<String> lines = new ArrayList<>(List.of("meter_id,transformer_id,substation_id"));
    for (int index = 0; index < after.size(); index++) {
      Transformer transformer = after.get(index);
      boolean isMoved = !transformer.substationId().equals(before.get(index).substationId());
      for (String id : transformer.meterIds()) {
        if (isMoved || !before.get(index).meterIds().contains(id)) {
          lines.add(
              id + "," + transformer.id() + "," + (isMoved ? transformer.substationId() : ""));
        }
      }
    }
    try {
      Path file = Files.createTempFile("tieline-changes-", ".csv");
      try {
        return MeterChanges.read(Files.write(file, lines), sites, settings);
      } finally {
        Files.delete(file);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
