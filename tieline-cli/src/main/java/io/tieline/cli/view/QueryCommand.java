package io.tieline.cli.view;

import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.PositiveIntegerConverter;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Prints one page of a query. */
@Command(
    name = "query",
    description =
        "List outages, overloads, transformers behind a lost gateway or missing meters, worst"
            + " first, in the sites that the node at --url reaches.")
public final class QueryCommand implements Callable<Integer> {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ssXXX").withZone(ZoneId.systemDefault());

  @Parameters(
      index = "0",
      paramLabel = "NAME",
      description =
          "A query of the application. The grid has outages, overloads, unreachable_transformers,"
              + " missing_meters, transformers and meters.")
  private String name;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "VIEW",
      description = "type/id, such as region/R1. Default: the whole cluster.")
  private String view = "";

  @Option(
      names = "--search",
      paramLabel = "TEXT",
      description = "Only ids that contain TEXT, ignoring case.")
  private String search = "";

  @Option(
      names = "--limit",
      paramLabel = "N",
      converter = PositiveIntegerConverter.class,
      description = "The size of a page, at most 1000. Default: ${DEFAULT-VALUE}.")
  private int limit = 100;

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
                "/v1/queries/%s?view=%s&search=%s&limit=%s&cursor=%s",
                JsonClient.encodeSegment(name),
                JsonClient.encodeSegment(view),
                JsonClient.encodeSegment(search),
                limit,
                JsonClient.encodeSegment(cursor)));
    List<JsonNode> matches = page.path("matches").valueStream().toList();
    output.printResult(page, (matches.isEmpty() ? "" : formatTable(matches)) + formatSummary(page));
    return 0;
  }

  private static String formatTable(List<JsonNode> matches) {
    TextTable table = new TextTable();
    for (String member : List.of("view", "site", "parent", "lost_feed")) {
      if (matches.stream().anyMatch(match -> match.hasNonNull(member))) {
        table.appendColumn(
            member,
            matches.stream().map(match -> TextTable.formatCell(match.path(member))).toList());
      }
    }
    table.appendColumn("since", matches.stream().map(QueryCommand::formatStartTime).toList());
    for (String column : matches.getFirst().path("value").propertyNames()) {
      table.appendColumn(
          column,
          matches.stream()
              .map(match -> TextTable.formatCell(match.path("value").path(column)))
              .toList());
    }
    return table.formatLines();
  }

  private static String formatStartTime(JsonNode match) {
    return match.hasNonNull("since_unix_ms")
        ? TIME_FORMAT.format(Instant.ofEpochMilli(match.path("since_unix_ms").asLong()))
        : "-";
  }

  private static String formatSummary(JsonNode page) {
    String summary = page.path("matches").size() + " of " + page.path("total_count") + " matches.";
    if (page.hasNonNull("next_cursor")) {
      summary += " Next page: --cursor " + page.path("next_cursor").asString();
    }
    List<String> sites =
        page.path("unreachable_sites").valueStream().map(TextTable::formatCell).toList();
    if (!sites.isEmpty()) {
      summary += "\nIncomplete: partitions in " + String.join(", ", sites) + " did not answer.";
    }
    if (page.path("topology_changing").asBoolean()) {
      summary += "\nThe topology is changing, so a moving actor may count twice or not at all.";
    }
    return summary;
  }
}
