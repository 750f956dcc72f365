package io.tieline.cli.view;

import io.tieline.api.ActorAddress;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.PositiveIntegerConverter;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Prints one page of a source's stored events. */
@Command(
    name = "readings",
    description = "List the stored readings of a meter, in the order in which they were saved.")
public final class ReadingsCommand implements Callable<Integer> {
  private static final String SAVED_TIME = "saved_unix_ms";

  @Parameters(paramLabel = "SOURCE", description = "type/id, such as meter/M1.")
  private String source;

  @Option(
      names = {"--from", "--from-unix-ms"},
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "The earliest time of saving: Unix milliseconds, or such as 2026-01-31T08:00Z.")
  private long fromUnixMs;

  @Option(
      names = {"--to", "--to-unix-ms"},
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "The latest time of saving.")
  private long toUnixMs = Long.MAX_VALUE;

  @Option(
      names = "--limit",
      paramLabel = "N",
      converter = PositiveIntegerConverter.class,
      description = "The size of a page, at most 10000. Default: ${DEFAULT-VALUE}.")
  private int limit = 1_000;

  @Option(names = "--cursor", paramLabel = "CURSOR", description = "From the previous page.")
  private String cursor = "";

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode page =
        JsonClient.fetchJson(
            connection,
            String.format(
                "/v1/readings/%s?from_unix_ms=%s&to_unix_ms=%s&limit=%s&cursor=%s",
                JsonClient.encodeAddress(ActorAddress.parse(source)),
                fromUnixMs,
                toUnixMs,
                limit,
                JsonClient.encodeSegment(cursor)));
    List<JsonNode> readings = page.path("readings").valueStream().toList();
    output.printResult(
        page, (readings.isEmpty() ? "" : formatTable(readings)) + formatSummary(page));
    return 0;
  }

  private static String formatTable(List<JsonNode> readings) {
    TextTable table = new TextTable();
    table.appendColumn(
        "saved",
        readings.stream()
            .map(reading -> TimeConverter.formatTime(reading.path(SAVED_TIME).asLong()))
            .toList());
    Set<String> names = new LinkedHashSet<>();
    readings.forEach(reading -> names.addAll(reading.propertyNames()));
    names.remove(SAVED_TIME);
    for (String name : names) {
      table.appendColumn(
          name,
          readings.stream().map(reading -> TextTable.formatCell(reading.path(name))).toList());
    }
    return table.formatLines();
  }

  private String formatSummary(JsonNode page) {
    int readingCount = page.path("readings").size();
    String summary = readingCount + (readingCount == 1 ? " reading." : " readings.");
    if (page.hasNonNull("next_cursor")) {
      summary += " Next page: --cursor " + page.path("next_cursor").asString();
    }
    long retainedFromUnixMs = page.path("retained_from_unix_ms").asLong();
    if (retainedFromUnixMs > fromUnixMs) {
      summary +=
          "\nReadings saved before "
              + TimeConverter.formatTime(retainedFromUnixMs)
              + " may no longer be stored.";
    }
    return summary;
  }
}
