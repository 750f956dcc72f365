package io.tieline.cli.rule;

import io.tieline.admin.AdminSession;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import io.tieline.engine.rule.Rule;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.RuleStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.server.rule.RuleFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Installs and restores rules, and lists their states and decisions. */
@Command(
    name = "rules",
    description = "Install and restore load-shedding rules, and list their states and decisions.",
    subcommands = {
      RulesCommand.Apply.class,
      RulesCommand.ListRules.class,
      RulesCommand.Decisions.class,
      RestoreRuleCommand.class
    })
public final class RulesCommand {
  @Command(
      name = "apply",
      description = "Replace all rules of the cluster with those of a YAML file.")
  static final class Apply implements Callable<Integer> {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(20);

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
        ClusterMap map = session.fetchMap(connection.getUrls());
        session.runOperation(admin -> new RuleAdministration(admin, map).replaceRules(rules));
        applied = session.runOperation(admin -> new RuleAdministration(admin, map).listRules());
      }
      long armedCount = rules.stream().filter(Rule::armed).count();
      List<String> warnings =
          Stream.concat(applied.rules().stream(), applied.removedRules().stream())
              .filter(status -> status.command().disarmed())
              .map(Apply::formatWarning)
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
    @Mixin private ConnectionOptions connection;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      output.printResult(JsonClient.fetchJson(connection, "/v1/rules"));
      return 0;
    }
  }

  @Command(name = "decisions", description = "List the newest decisions, blocked ones included.")
  static final class Decisions implements Callable<Integer> {
    @Option(names = "--limit", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int limit = 20;

    @Mixin private ConnectionOptions connection;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      output.printResult(JsonClient.fetchJson(connection, "/v1/decisions?limit=" + limit));
      return 0;
    }
  }
}
