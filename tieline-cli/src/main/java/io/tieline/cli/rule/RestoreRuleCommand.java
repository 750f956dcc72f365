package io.tieline.cli.rule;

import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** Restores one rule, and waits for its receiver's confirmation. */
@Command(
    name = "restore",
    description = "Send the restore command of a rule that has shed, whatever its view shows.")
final class RestoreRuleCommand implements Callable<Integer> {
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Parameters(paramLabel = "NAME", description = "The rule, which may be disarmed or removed.")
  private String name;

  @Option(
      names = "--view",
      paramLabel = "VIEW",
      description = "Needed if the rule has shed on several views.")
  private @Nullable String view;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      required = true,
      description = "Recorded with the decision.")
  private String reason;

  @Option(
      names = "--no-command",
      description = "Send nothing, and only record that the load was restored by other means.")
  private boolean noCommand;

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("reason", reason)
            .put("view", view)
            .put("send_command", !noCommand);
    JsonNode decision =
        waitForOutcome(
            JsonClient.postJson(
                connection, "/v1/rules/" + JsonClient.encodeSegment(name) + "/restore", body));
    String outcome = decision.path("outcome").asString();
    String delivery = decision.path("delivery").asString("");
    String summary =
        "the restore of rule %s on %s has the outcome %s"
            .formatted(name, decision.path("view").asString(), outcome);
    if (decision.hasNonNull("delivery") && !delivery.equals("confirmed")) {
      throw new IOException(
          summary + " and the delivery " + delivery + "; the load may still be shed");
    }
    output.printResult(decision, summary);
    return 0;
  }

  private JsonNode waitForOutcome(JsonNode submitted) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
    JsonNode decision = submitted;
    while (decision.path("outcome").asString().equals("pending")
        && System.nanoTime() < deadlineNs) {
      Thread.sleep(POLL_INTERVAL);
      decision =
          JsonClient.fetchJson(connection, "/v1/decisions?limit=1000")
              .path("decisions")
              .valueStream()
              .filter(other -> other.path("id").equals(submitted.path("id")))
              .findFirst()
              .orElse(decision);
    }
    return decision;
  }
}
