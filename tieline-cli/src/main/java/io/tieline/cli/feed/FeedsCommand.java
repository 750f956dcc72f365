package io.tieline.cli.feed;

import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.runtime.ControlCharacters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Lists and retires feeds through one node, which answers for the sites that it reaches. */
@Command(name = "feeds", description = "List the feeds, or retire one.")
public final class FeedsCommand {
  private static final String ROW_FORMAT = "%-11s %12s %9s %11s  %s";

  @Command(name = "list", description = "Print each feed's state, age and source count.")
  int listFeeds(@Mixin ConnectionOptions connection, @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    JsonNode report = JsonClient.fetchJson(connection, "/v1/feeds");
    List<String> lines = new ArrayList<>();
    lines.add(String.format(ROW_FORMAT, "STATE", "AGE (ms)", "SOURCES", "UNREACHABLE", "NAME"));
    for (JsonNode feed : report.path("feeds")) {
      String agePrefix = feed.path("age_is_estimated").asBoolean() ? "~" : "";
      lines.add(
          String.format(
              ROW_FORMAT,
              feed.path("state").asString(),
              feed.hasNonNull("age_ms") ? agePrefix + feed.get("age_ms") : "unknown",
              feed.path("source_count"),
              feed.path("unreachable_source_count"),
              feed.path("name").asString()));
    }
    for (JsonNode feed : report.path("feeds")) {
      if (feed.path("instance_count").asInt() > 1) {
        lines.add(
            "The feed %s has %s instances, %s of them lost: it has restarted, or several processes use its name."
                .formatted(
                    feed.path("name").asString(),
                    feed.path("instance_count"),
                    feed.path("lost_instance_count")));
      }
    }
    printReport(output, report, lines, "their feeds may be missing");
    return 0;
  }

  @Command(
      name = "retire",
      description =
          "Remove a feed that will not return. Its sources count as silent until they report."
              + " Exits with 1 if a site did not answer.")
  int retireFeed(
      @Parameters(paramLabel = "NAME", description = "As in 'feeds list'.") String name,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    FeedToken.checkFeedName(name);
    JsonNode report =
        JsonClient.sendRequest(connection, "DELETE", "/v1/feeds/" + JsonClient.encodeSegment(name));
    JsonNode feed = report.path("feeds").path(0);
    String outcome =
        feed.isMissingNode()
            ? "No reachable partition has the feed " + name + "."
            : "Retired the feed " + name + " with " + feed.path("source_count") + " sources.";
    printReport(output, report, List.of(outcome), "repeat the command when they are reachable");
    return report.path("unreachable_sites").isEmpty() ? 0 : 1;
  }

  private static void printReport(
      OutputOptions output, JsonNode report, List<String> lines, String unreachableHint) {
    List<String> allLines = new ArrayList<>(lines);
    List<String> sites =
        report.path("unreachable_sites").valueStream().map(JsonNode::asString).toList();
    if (!sites.isEmpty()) {
      allLines.add(
          "Partitions in "
              + String.join(", ", sites)
              + " did not answer; "
              + unreachableHint
              + ".");
    }
    output.printResult(
        report, String.join("\n", allLines.stream().map(ControlCharacters::replaceAll).toList()));
  }
}
