package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.node.Node;
import io.tieline.engine.partition.explain.FeedAdministration;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Operations over all partitions, with a map or with replies that a topology change has outdated.
 */
final class RuleCoverageTest {
  private static final List<Rule> RULES =
      IntStream.range(0, 4).mapToObj(index -> createRule("rule-" + index, "T" + index)).toList();

  private final RuleFixture fixture = new RuleFixture();
  private final SimulatedCluster cluster = fixture.cluster;
  private final AdminClient admin = cluster.createAdminClient("a");

  private static Rule createRule(String name, String transformer) {
    return new Rule(
        name,
        new ActorAddress("transformer", transformer),
        "power_w",
        1_000,
        800,
        0,
        true,
        "http://receiver",
        5_000);
  }

  /** Returns the map from before the split. */
  private ClusterMap applyRulesAndSplit() {
    cluster.waitForResult(fixture.createAdministration().replaceRules(RULES));
    ClusterMap map = cluster.getNewestMap("a");
    cluster.waitForResult(
        new PartitionSplitter(admin, map, progress -> {})
            .splitPartition(cluster.locatePartition(RULES.getFirst().view()), 3));
    fixture.runFor(2_000);
    assertThat(RULES)
        .anyMatch(rule -> map.findPartition(cluster.locatePartition(rule.view())) == null);
    return map;
  }

  @Test
  void aRemovalReachesPartitionsThatItsMapLacks() {
    RuleFixture.Gateway gateway = fixture.startGateway(0, 40, 10, "");
    cluster.waitForResult(
        new RuleAdministration(admin, applyRulesAndSplit()).replaceRules(List.of()));
    gateway.powerW = 1_000;
    fixture.runFor(3_000);
    assertThat(fixture.commands).isEmpty();
  }

  @Test
  void listsNameTheSiteOfAPartitionThatTheirMapLacks() {
    fixture.startGateway(0, 40, 10, "feed");
    assertThat(listUnreachableSites(applyRulesAndSplit())).containsOnly(List.of("a"));
    assertThat(listUnreachableSites(cluster.getNewestMap("a"))).allMatch(List::isEmpty);
  }

  private List<List<String>> listUnreachableSites(ClusterMap map) {
    RuleAdministration rules = new RuleAdministration(admin, map);
    Node node = cluster.listNodes("a").getFirst().getNode();
    FeedAdministration feeds = new FeedAdministration(node.getControlClient());
    CompletableFuture<FeedAdministration.Report> listed = new CompletableFuture<>();
    CompletableFuture<FeedAdministration.Report> retired = new CompletableFuture<>();
    feeds.listFeeds(map, listed::complete);
    feeds.retireFeed(map, "feed", retired::complete);
    return List.of(
        cluster.waitForResult(rules.listRules()).unreachableSites(),
        cluster.waitForResult(rules.readAudit(1)).unreachableSites(),
        cluster.waitForResult(listed).unreachableSites(),
        cluster.waitForResult(retired).unreachableSites());
  }

  @Test
  void rulesWithOneNameAreBothListedUntilACommittedFileReachesAllSites() {
    cluster.waitForResult(
        fixture.createAdministration().replaceRules(List.of(createRule("rule", "T3"))));
    RuleFaults.dropPolicyRequests(cluster);
    RuleFaults.isolateSiteAfterStaging(fixture, "b");
    CompletableFuture<?> replacement =
        new RuleAdministration(
                admin.withRetryTimeout(3_000 * RuleFixture.MS), cluster.getNewestMap("a"))
            .replaceRules(List.of(createRule("rule", "T0")));
    fixture.runFor(15_000);
    assertThat(replacement).isCompletedExceptionally();
    cluster.getNetwork().heal();
    fixture.runFor(5_000);
    assertThat(cluster.waitForResult(fixture.createAdministration().listRules()).rules())
        .map(status -> status.rule().view().id())
        .containsExactly("T0", "T3");
  }

  @Test
  void aListDuringACutTakesOneTimeout() {
    RuleAdministration administration = fixture.createAdministration();
    cluster.waitForResult(administration.listRules());
    cluster.getNetwork().isolate("b");
    CompletableFuture<RuleAdministration.RuleList> list = administration.listRules();
    fixture.runFor(1_300);
    assertThat(list)
        .isCompletedWithValueMatching(rules -> rules.unreachableSites().equals(List.of("b")));
  }

  @Test
  void aListSaysThatARuleMovedBetweenTwoReplies() {
    cluster.waitForResult(fixture.createAdministration().replaceRules(RULES));
    cluster.waitForResult(new RuleAdministration(admin, cluster.getNewestMap("a")).listRules());
    List<SimulatedLoop> originLoops =
        cluster.listNodes("a").stream().map(SimulatedNode::getLoop).toList();
    cluster
        .getNetwork()
        .addRule(
            (from, to) -> from == admin.getLoop() && originLoops.contains(to),
            conditions -> PathConditions.withDelay(900 * RuleFixture.MS));

    fixture.sites[2] = "b";
    CompletableFuture<Boolean> change = fixture.startTopologyChange();
    List<CompletableFuture<RuleAdministration.RuleList>> lists = new ArrayList<>();
    while (!change.isDone()) {
      lists.add(new RuleAdministration(admin, cluster.getNewestMap("a")).listRules());
      fixture.runFor(50);
    }
    assertThat(lists.stream().map(cluster::waitForResult))
        .filteredOn(list -> list.rules().size() < RULES.size())
        .isNotEmpty()
        .allMatch(list -> list.unreachableSites().contains("b"));
  }

  @Test
  void aRetirementDuringAMoveIsCompleteOrSaysThatItIsNot() {
    int incompleteCount = 0;
    boolean moved = false;
    for (long delayMs = 0; !moved; delayMs += 50) {
      RuleFixture run = new RuleFixture();
      RuleFixture.Gateway gateway = run.startGateway(20, 30, 10, "feed");
      run.runFor(1_000);
      gateway.running = false;
      run.runFor(300);
      run.sites[2] = "b";
      CompletableFuture<Boolean> move = run.startTopologyChange();
      run.runFor(delayMs);
      moved = move.isDone();
      FeedAdministration feeds =
          new FeedAdministration(run.cluster.createAdminClient("b").getControlClient());
      CompletableFuture<FeedAdministration.Report> retired = new CompletableFuture<>();
      feeds.retireFeed(run.cluster.getNewestMap("b"), "feed", retired::complete);
      if (!run.cluster.waitForResult(retired).unreachableSites().isEmpty()) {
        incompleteCount++;
        continue;
      }
      run.cluster.waitForResult(move);
      run.runFor(500);
      CompletableFuture<FeedAdministration.Report> listed = new CompletableFuture<>();
      feeds.listFeeds(run.cluster.getNewestMap("b"), listed::complete);
      assertThat(run.cluster.waitForResult(listed))
          .as("the feeds after a retirement %d ms into the move", delayMs)
          .isEqualTo(new FeedAdministration.Report(List.of(), List.of()));
    }
    assertThat(incompleteCount).isPositive();
  }
}
