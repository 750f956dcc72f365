package io.tieline.cli.rule;

import io.tieline.admin.AdminSession;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import io.tieline.engine.rule.Rule;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.server.rule.RuleFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Installs rules and lists their states and decisions. */
@Command(
    name = "rules",
    description = "Install load-shedding rules, and list their states and decisions.",
    subcommands = {
      RulesCommand.Apply.class,
      RulesCommand.ListRules.class,
      RulesCommand.Decisions.class
    })
public final class RulesCommand {
  @Command(
      name = "apply",
      description = "Replace all rules of the cluster with those of a YAML file.")
  static final class Apply implements Callable<Integer> {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(20);

    private record Result(int ruleCount, long armedCount) {}

    @Parameters(paramLabel = "FILE", description = "The rule file.")
    private Path file;

    @Mixin private ConnectionOptions connection;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      List<Rule> rules = RuleFile.read(file);
      try (AdminSession session = new AdminSession(connection.getCredentials(), RETRY_TIMEOUT)) {
        ClusterMap map = session.fetchMap(connection.getUrls());
        session.runOperation(admin -> new RuleAdministration(admin, map).replaceRules(rules));
      }
      long armedCount = rules.stream().filter(Rule::armed).count();
      output.printResult(
          new Result(rules.size(), armedCount),
          armedCount + " armed and " + (rules.size() - armedCount) + " shadow rules are in force");
      return 0;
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
