package io.tieline.engine.partition.state;

import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The application settings with which a partition's former versions last ran, newest first. */
public record FormerSettings(List<Entry> entries) {
  public static final FormerSettings EMPTY = new FormerSettings(List.of());

  private static final int MAX_ENTRY_COUNT = 8;

  /** The settings of one version. */
  public record Entry(String version, Map<String, String> values) {}

  public FormerSettings withEntry(String version, Map<String, String> values) {
    return new FormerSettings(
        Stream.concat(
                Stream.of(new Entry(version, values)),
                entries.stream().filter(entry -> !entry.version().equals(version)))
            .limit(MAX_ENTRY_COUNT)
            .toList());
  }

  public Optional<Map<String, String>> findValues(String version) {
    return entries.stream()
        .filter(entry -> entry.version().equals(version))
        .map(Entry::values)
        .findFirst();
  }

  public WireWriter write(WireWriter output) {
    return output.writeList(
        entries,
        (writer, entry) ->
            MapCodec.writeEntries(
                writer.writeString(entry.version()), entry.values(), WireWriter::writeString));
  }

  /** The data of disk format 2 ends before this list. */
  public static FormerSettings read(WireReader input) {
    return input.hasRemaining()
        ? new FormerSettings(
            input.readList(reader ->
                new Entry(
                    reader.readString(), MapCodec.readEntries(reader, WireReader::readString))))
        : EMPTY;
  }
}
