package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule file is applied in all partitions, or in none. T0 is in site a, and T3 in site b. */
class RuleFileCommitTest {
  private final RuleFixture fixture = new RuleFixture();
  private final SimulatedCluster cluster = fixture.cluster;

  private static Rule createRule(String name, String view, String field) {
    return new Rule(
        name, ActorAddress.parse(view), field, 1_000, 800, 0, true, "http://receiver", 5_000);
  }

  private static List<Rule> createFile(String prefix) {
    return List.of(
        createRule(prefix + "-near", "transformer/T0", "power_w"),
        createRule(prefix + "-far", "transformer/T3", "power_w"));
  }

  private CompletableFuture<?> startReplacement(List<Rule> rules) {
    return new RuleAdministration(
            cluster.createAdminClient("a", 3_000 * RuleFixture.MS), cluster.getNewestMap("a"))
        .replaceRules(rules);
  }

  private List<String> listNames() {
    fixture.runFor(10_000);
    return fixture.listStates().stream().map(status -> status.rule().name()).distinct().toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"transformer/*", "transformer/T0"})
  void aFileThatOnePartitionRefusesChangesNoOther(String view) {
    fixture.applyPowerRule(view, 0);
    List<Rule> file = List.of(createRule("invalid", "substation/S-b", "load_percent"));
    assertThatThrownBy(() -> cluster.waitForResult(startReplacement(file)))
        .hasMessageContaining("has no field load_percent")
        .hasMessageEndingWith("no rule was changed");
    assertThat(listNames()).containsExactly("rule");
  }

  @Test
  void aFileThatASiteCannotAcceptChangesNoOtherSite() {
    cluster.waitForResult(startReplacement(createFile("old")));
    cluster.getNetwork().isolate("b");
    assertThatThrownBy(() -> cluster.waitForResult(startReplacement(List.of())))
        .hasMessageEndingWith("no rule was changed");
    cluster.getNetwork().heal();
    assertThat(listNames()).containsExactly("old-far", "old-near");
  }

  @Test
  void aCommittedFileReachesASiteThatItsCommandMissed() {
    cluster.waitForResult(startReplacement(createFile("old")));
    RuleFaults.isolateSiteAfterStaging(fixture, "b");
    assertThatThrownBy(() -> cluster.waitForResult(startReplacement(createFile("new"))))
        .hasMessageContaining("the result is unknown");
    cluster.getNetwork().heal();
    assertThat(listNames()).containsExactly("new-far", "new-near");
  }

  @Test
  void concurrentFilesLeaveTheRulesOfOne() {
    for (int delayMs = 0; delayMs < 400; delayMs += 40) {
      CompletableFuture<?> first = fixture.createAdministration().replaceRules(createFile("first"));
      fixture.runFor(delayMs);
      cluster.waitForResult(fixture.createAdministration().replaceRules(createFile("second")));
      cluster.waitForResult(first);
      assertThat(listNames())
          .isIn(List.of("first-far", "first-near"), List.of("second-far", "second-near"));
    }
  }
}
