package io.tieline.cli.view;

import io.tieline.api.ActorAddress;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import io.tieline.runtime.ControlCharacters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/**
 * Prints one node's copy of a view, then the owner's findings with each cause indented below its
 * effect.
 */
@Command(
    name = "explain",
    description = "Name the input, link or feed that makes a view stale or degraded.")
public final class ExplainCommand implements Callable<Integer> {
  @Parameters(paramLabel = "VIEW", description = "type/id, such as region/R1.")
  private String view;

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode result =
        JsonClient.fetchJson(
            connection, "/v1/explain/" + JsonClient.encodeAddress(ActorAddress.parse(view)));
    List<String> path = result.path("path").valueStream().map(JsonNode::asString).toList();
    List<String> lines = new ArrayList<>();
    lines.add(ViewText.formatHeading(result.path("copy")));
    lines.add(
        path.isEmpty()
            ? "The node has no link to the owner."
            : "Link to the owner: " + String.join(" -> ", path));
    if (!path.isEmpty() && isStale(result.path("copy")) && !isStale(result.path("owner"))) {
      lines.add("The view is not stale at its owner, so this link is slow.");
    }
    appendFinding(lines, result.path("owner"), "");
    output.printResult(
        result, String.join("\n", lines.stream().map(ControlCharacters::replaceAll).toList()));
    return 0;
  }

  private static boolean isStale(JsonNode subject) {
    return subject.path("status").asString().equals("stale");
  }

  private static void appendFinding(List<String> lines, JsonNode finding, String indent) {
    lines.add(
        String.format(
            "%s%s %s (%s%s): %s",
            indent,
            finding.path("kind").asString(),
            finding.path("subject").asString(),
            finding.path("status").asString(),
            finding.hasNonNull("age_ms") ? ", age " + finding.get("age_ms") + " ms" : "",
            finding.path("message").asString()));
    finding.path("causes").forEach(cause -> appendFinding(lines, cause, indent + "  "));
  }
}
