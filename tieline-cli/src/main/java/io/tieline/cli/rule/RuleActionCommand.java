package io.tieline.cli.rule;

import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import java.io.Console;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A dispatcher's action on a rule. On a terminal it asks for a confirmation first. */
abstract class RuleActionCommand implements Callable<Integer> {
  @Option(names = "--view", paramLabel = "VIEW", description = "One view of the rule.")
  @Nullable String view;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      required = true,
      description = "Recorded with the token's name.")
  private String reason;

  @Option(names = "--yes", description = "Do not ask for a confirmation on a terminal.")
  private boolean confirmed;

  @Mixin ConnectionOptions connection;
  @Mixin OutputOptions output;

  private final String action;

  private RuleActionCommand(String action) {
    this.action = action;
  }

  /** {@code name} is null for all rules. */
  final String describeAction(@Nullable String name) {
    return "the %s of %s%s"
        .formatted(
            action.equals("confirm") ? "confirmation" : action,
            name == null ? "all rules" : "rule " + name,
            view == null ? "" : " on " + view);
  }

  final JsonNode postAction(@Nullable String name, ObjectNode body)
      throws IOException, InterruptedException {
    Console console = System.console();
    if (!confirmed
        && console != null
        && console.isTerminal()
        && !"yes".equals(console.readLine("Type yes to confirm %s: ", describeAction(name)))) {
      throw new IllegalArgumentException(
          describeAction(name) + " was not confirmed; nothing was changed");
    }
    return new ActionClient(connection)
        .postAction(
            "/v1/rules/" + (name == null ? "" : JsonClient.encodeSegment(name) + "/") + action,
            body.put("reason", reason).put("view", view),
            action.equals("inhibit"));
  }

  /** Changes whether rules may decide. */
  private abstract static class InhibitChange extends RuleActionCommand {
    @Parameters(paramLabel = "NAME", arity = "0..1", description = "The rule.")
    private @Nullable String name;

    @Option(names = "--all", description = "All rules, in place of NAME.")
    private boolean allRules;

    InhibitChange(String action) {
      super(action);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (allRules == (name != null)) {
        throw new IllegalArgumentException("expected either NAME or --all");
      }
      JsonNode reply = postAction(name, createBody());
      output.printResult(
          reply, describeAction(name) + " is in force in every site" + describeInhibits(reply));
      return 0;
    }

    ObjectNode createBody() {
      return JsonNodeFactory.instance.objectNode();
    }

    abstract String describeInhibits(JsonNode reply);
  }

  @Command(
      name = "inhibit",
      description = "Stop a rule, or all rules, from deciding. A shed stays in effect.")
  static final class InhibitRules extends InhibitChange {
    InhibitRules() {
      super("inhibit");
    }

    @Override
    String describeInhibits(JsonNode reply) {
      return "; its id is " + reply.path("inhibit_ids").path(0).asString();
    }
  }

  @Command(
      name = "release",
      description = "End an inhibit that has the same NAME and --view, or --all.")
  static final class ReleaseRules extends InhibitChange {
    @Option(
        names = "--id",
        paramLabel = "ID",
        description = "The inhibit's id, from 'rules list'; repeatable. Default: your own inhibit.")
    private List<String> inhibitIds = new ArrayList<>();

    ReleaseRules() {
      super("release");
    }

    @Override
    ObjectNode createBody() {
      ObjectNode body = super.createBody();
      inhibitIds.forEach(id -> body.withArrayProperty("inhibit_ids").add(id));
      return body;
    }

    @Override
    String describeInhibits(JsonNode reply) {
      return reply
          .path("remaining_inhibits")
          .valueStream()
          .map(inhibit ->
              "\ninhibit %s stays in force, with the reason: %s"
                  .formatted(inhibit.path("id").asString(), inhibit.path("reason").asString()))
          .collect(Collectors.joining());
    }
  }

  @Command(
      name = "confirm",
      description =
          "After a restart, attest that 'rules list' shows every inhibit, and that old disks have lost no shed.")
  static final class ConfirmRules extends RuleActionCommand {
    ConfirmRules() {
      super("confirm");
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
      output.printResult(
          postAction(null, JsonNodeFactory.instance.objectNode()),
          describeAction(null) + " is in force in every site");
      return 0;
    }
  }

  /** Decides a command, and waits for its receiver's confirmation. */
  private abstract static class OperatorDecision extends RuleActionCommand {
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Parameters(paramLabel = "NAME", description = "The rule.")
    private String name;

    @Option(
        names = "--no-command",
        description = "Send nothing, and only record that it was done by other means.")
    private boolean noCommand;

    /** What an unconfirmed command means. */
    private final String consequence;

    OperatorDecision(String action, String consequence) {
      super(action);
      this.consequence = consequence;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
      JsonNode reply =
          postAction(name, JsonNodeFactory.instance.objectNode().put("send_command", !noCommand));
      if (!reply.has("outcome")) {
        output.printResult(
            reply,
            describeAction(name) + " has started, and takes up to the rule's restore_spread_ms");
        return 0;
      }
      view = reply.path("view").asString();
      JsonNode decision = waitForOutcome(reply);
      String delivery = decision.path("delivery").asString("");
      String summary =
          describeAction(name) + " has the outcome " + decision.path("outcome").asString();
      if (decision.hasNonNull("delivery") && !delivery.equals("confirmed")) {
        throw new IOException(summary + " and the delivery " + delivery + "; " + consequence);
      }
      output.printResult(decision, summary);
      return 0;
    }

    private JsonNode waitForOutcome(JsonNode submitted) throws IOException, InterruptedException {
      long deadlineNs = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
      String path = "/v1/decisions?" + RulesCommand.formatQuery("rule", name, "view", view);
      JsonNode decision = submitted;
      while (decision.path("outcome").asString().equals("pending")
          && System.nanoTime() < deadlineNs) {
        Thread.sleep(POLL_INTERVAL);
        decision =
            fetchDecisions(path)
                .path("decisions")
                .valueStream()
                .filter(other -> other.path("id").equals(submitted.path("id")))
                .findFirst()
                .orElse(decision);
      }
      return decision;
    }

    /** The decision is committed, so a failure to read its outcome must not hide that. */
    private JsonNode fetchDecisions(String path) throws InterruptedException {
      try {
        return JsonClient.fetchJson(connection, path);
      } catch (IOException exception) {
        return JsonNodeFactory.instance.objectNode();
      }
    }
  }

  @Command(
      name = "shed",
      description =
          "Send a rule's shed command, whatever its view shows. Only 'rules restore' ends it.")
  static final class ShedLoad extends OperatorDecision {
    ShedLoad() {
      super("shed", "the load may still be connected");
    }
  }

  @Command(
      name = "restore",
      description =
          "Send the restore command of a rule that has shed, whatever its view shows. --view 'TYPE/*' selects all of its views.")
  static final class RestoreLoad extends OperatorDecision {
    RestoreLoad() {
      super("restore", "the load may still be shed");
    }
  }
}
