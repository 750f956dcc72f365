package io.tieline.cli.rule;

import io.tieline.admin.AdminSession;
import io.tieline.cli.ChangeLogger;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.view.TimeConverter;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.RuleFilter;
import io.tieline.engine.rule.RuleFilter.Selection;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.server.rule.RuleFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Installs and controls rules, and lists their states and decisions. */
@Command(
    name = "rules",
    description = "Install and control load-shedding rules, and list their states and decisions.",
    subcommands = {
      RulesCommand.Apply.class,
      RulesCommand.ListRules.class,
      RulesCommand.Decisions.class,
      RuleActionCommand.InhibitRules.class,
      RuleActionCommand.ReleaseRules.class,
      RuleActionCommand.ShedLoad.class,
      RuleActionCommand.RestoreLoad.class,
      RuleActionCommand.ConfirmRules.class
    })
public final class RulesCommand {
  /** The arguments alternate between a parameter's name and its value. A null value omits it. */
  static String formatQuery(@Nullable Object... arguments) {
    StringJoiner query = new StringJoiner("&");
    for (int index = 0; index < arguments.length; index += 2) {
      if (arguments[index + 1] != null) {
        query.add(
            arguments[index]
                + "="
                + JsonClient.encodeSegment(String.valueOf(arguments[index + 1])));
      }
    }
    return query.toString();
  }

  /** What both listings select by. */
  static final class FilterOptions {
    @Option(names = "--rule", paramLabel = "NAME", description = "Only this rule.")
    private @Nullable String rule;

    @Option(names = "--view", paramLabel = "VIEW", description = "Only this view.")
    private @Nullable String view;

    @Option(
        names = "--cursor",
        paramLabel = "TEXT",
        description = "The next_cursor of the previous page.")
    private @Nullable String cursor;

    String formatPath(String path, String name, @Nullable Object value, @Nullable Integer limit) {
      return path
          + "?"
          + formatQuery("rule", rule, "view", view, "cursor", cursor, name, value, "limit", limit);
    }
  }

  @Command(
      name = "apply",
      description = "Replace all rules of the cluster with those of a YAML file.")
  static final class Apply implements Callable<Integer> {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(20);

    private static final int MAX_WARNING_COUNT = 100;

    private record Result(int ruleCount, long armedCount, List<String> warnings) {}

    @Parameters(paramLabel = "FILE", description = "The rule file.")
    private Path file;

    @Mixin private ConnectionOptions connection;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      List<Rule> rules = RuleFile.read(file);
      RuleList applied;
      try (AdminSession session = new AdminSession(connection.getCredentials(), RETRY_TIMEOUT)) {
        AdminSession.Contact contact = session.fetchContact(connection.getUrls());
        ClusterMap map = contact.map();
        ChangeLogger.logChange(session, contact, "apply_rules", file);
        session.runOperation(admin -> new RuleAdministration(admin, map).replaceRules(rules));
        RuleFilter awaiting = new RuleFilter("", null, Selection.AWAITING_RESTORE, null);
        applied =
            session.runOperation(
                admin -> new RuleAdministration(admin, map).listRules(awaiting, Integer.MAX_VALUE));
      }
      long armedCount = rules.stream().filter(Rule::armed).count();
      List<String> warnings =
          Stream.concat(applied.rules().stream(), applied.removedRules().stream())
              .filter(status -> status.command().disarmed())
              .map(Apply::formatWarning)
              .limit(MAX_WARNING_COUNT)
              .toList();
      output.printResult(
          new Result(rules.size(), armedCount, warnings),
          warnings.stream()
                  .map(warning -> "warning: " + warning + "\n")
                  .collect(Collectors.joining())
              + "%d armed and %d shadow rules are in force"
                  .formatted(armedCount, rules.size() - armedCount));
      return 0;
    }

    private static String formatWarning(RuleStatus status) {
      return "rule %1$s is %3$s, but its load may still be shed. Arm it again, or run 'tieline rules restore %1$s --view %2$s --reason TEXT'"
          .formatted(
              status.rule().name(),
              status.rule().view(),
              status.command().removed() ? "removed" : "disarmed");
    }
  }

  @Command(
      name = "list",
      description = "List the rules, and whether each is shed, holding or blocked.")
  static final class ListRules implements Callable<Integer> {
    @Option(
        names = "--state",
        paramLabel = "STATE",
        description =
            "all, shed, unknown, awaiting_restore, holding, blocked, inhibited, pending or undelivered. Any filter also lists the views of wildcard rules.")
    private @Nullable String state;

    @Option(names = "--limit", paramLabel = "N", description = "Default and maximum: 10000.")
    private @Nullable Integer limit;

    @Mixin private FilterOptions filter;
    @Mixin private ConnectionOptions connection;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      output.printResult(
          JsonClient.fetchJson(connection, filter.formatPath("/v1/rules", "state", state, limit)));
      return 0;
    }
  }

  @Command(name = "decisions", description = "List the newest decisions, blocked ones included.")
  static final class Decisions implements Callable<Integer> {
    @Option(names = "--limit", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int limit = 20;

    @Option(
        names = {"--from", "--from-unix-ms"},
        paramLabel = "TIME",
        converter = TimeConverter.class,
        description = "Only decisions from this time on: " + TimeConverter.FORMS + ".")
    private @Nullable Long fromUnixMs;

    @Mixin private FilterOptions filter;
    @Mixin private ConnectionOptions connection;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      output.printResult(
          JsonClient.fetchJson(
              connection, filter.formatPath("/v1/decisions", "from_unix_ms", fromUnixMs, limit)));
      return 0;
    }
  }
}
