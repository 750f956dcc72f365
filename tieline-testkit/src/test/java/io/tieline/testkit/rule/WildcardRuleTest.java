package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.RuleFilter;
import io.tieline.engine.rule.RuleFilter.Selection;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.DecisionFilter;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One rule for many views. Each transformer has ten meters and a rating of 1 kVA. */
class WildcardRuleTest {
  private static final String WILDCARD = "transformer/*";

  private final RuleFixture fixture = new RuleFixture();
  private final SimulatedCluster cluster = fixture.cluster;
  private final RuleFixture.Gateway gateway = fixture.startGateway(0, 40, 50, "");

  WildcardRuleTest() {
    fixture.ratingVa = 1_000;
    changeTopology();
  }

  private void changeTopology() {
    cluster.waitForResult(fixture.startTopologyChange());
  }

  private void applyRule() {
    fixture.applyRule(WILDCARD, "load_percent", 120, 80, 500);
  }

  private List<String> runAtPower(long powerW) {
    fixture.commands.clear();
    gateway.powerW = powerW;
    fixture.runFor(3_000);
    return fixture.listCommands();
  }

  @Test
  void eachViewThatIsNotCriticalDecidesAtItsShareOfItsRating() {
    fixture.criticalIndex = 1;
    changeTopology();
    applyRule();
    assertThat(runAtPower(120)).isEmpty();
    assertThat(runAtPower(121)).containsExactly("SHED T0", "SHED T2", "SHED T3");
    Decision shed = fixture.commands.getFirst();
    assertThat(shed.evidence().field()).isEqualTo("power_w");
    assertThat(shed.justification().threshold()).isEqualTo(1_200);
    RuleList list = fixture.listRules();
    assertThat(list.rules()).isEmpty();
    assertThat(list.wildcards().getFirst().getCount(Selection.SHED)).isEqualTo(3);
    assertThat(fixture.listStates()).map(RuleStatus::value).containsExactly(121L, 121L, 121L);
    assertThat(runAtPower(80)).isEmpty();
    assertThat(runAtPower(79)).containsExactly("RESTORE T0", "RESTORE T2", "RESTORE T3");
  }

  @Test
  void aNewRatingChangesTheThreshold() {
    applyRule();
    fixture.ratingVa = 0;
    changeTopology();
    assertThat(runAtPower(200)).isEmpty();
    assertThat(fixture.listStates()).map(RuleStatus::reason).containsOnly(Reason.NO_RATING);
    fixture.ratingVa = 2_000;
    changeTopology();
    assertThat(runAtPower(240)).isEmpty();
    assertThat(runAtPower(241)).hasSize(4);
  }

  @Test
  void aShedOutlastsAMoveASplitARestartAndItsViewsExemption() {
    applyRule();
    assertThat(runAtPower(200)).hasSize(4);
    splitPartition("transformer/T0");
    fixture.sites[2] = "b";
    fixture.criticalIndex = 1;
    changeTopology();
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);
    fixture.runFor(15_000);
    assertThat(runAtPower(10)).containsExactly("RESTORE T0", "RESTORE T2", "RESTORE T3");
    assertThat(fixture.listRules().removedRules())
        .map(status -> status.rule().view().id())
        .containsExactly("T1");
  }

  private void splitPartition(String view) {
    cluster.waitForResult(
        new PartitionSplitter(
                cluster.createAdminClient("a"), cluster.getNewestMap("a"), progress -> {})
            .splitPartition(cluster.locatePartition(ActorAddress.parse(view)), 2));
  }

  @Test
  void belowFollowsTheTopology() {
    fixture.below = ActorAddress.parse("substation/S-a");
    applyRule();
    assertThat(runAtPower(200)).containsExactly("SHED T0", "SHED T1", "SHED T2");
    runAtPower(10);
    fixture.sites[0] = "b";
    fixture.sites[3] = "a";
    changeTopology();
    fixture.runFor(10_000);
    assertThat(runAtPower(200)).containsExactly("SHED T1", "SHED T2", "SHED T3");
  }

  @Test
  void aViewThatMovesBetweenTwoRulesIsShedOnce() {
    fixture.sites[2] = "b";
    changeTopology();
    List<Rule> rules = new ArrayList<>();
    for (String site : List.of("a", "b")) {
      fixture.name = site;
      fixture.below = ActorAddress.parse("substation/S-" + site);
      rules.add(fixture.createRule(WILDCARD, "load_percent", 120, 80, 500));
    }
    fixture.applyRules(rules.toArray(Rule[]::new));
    fixture.runFor(3_000);

    fixture.sites[3] = "a";
    changeTopology();
    gateway.powerW = 200;
    fixture.runFor(12_000);

    assertThat(fixture.listCommands()).containsOnlyOnce("SHED T3");
    assertThat(runAtPower(10)).containsOnlyOnce("RESTORE T3");
    assertThat(fixture.listStates()).hasSize(4);
    assertThat(fixture.listRules().removedRules()).isEmpty();
  }

  /** Applies the rules a and b below their sites' substations. T3 is below b. */
  private void applyRulesWithDifferentThresholds(String webhookOfB) {
    fixture.sites[2] = "b";
    changeTopology();
    fixture.name = "a";
    fixture.below = ActorAddress.parse("substation/S-a");
    Rule first = fixture.createRule(WILDCARD, "load_percent", 120, 80, 500);
    fixture.name = "b";
    fixture.below = ActorAddress.parse("substation/S-b");
    fixture.webhookUrl = webhookOfB;
    fixture.applyRules(first, fixture.createRule(WILDCARD, "load_percent", 130, 70, 700));
    fixture.runFor(3_000);
  }

  private List<String> listCommandsOfT3() {
    return listCommandsOf("T3");
  }

  private List<String> listCommandsOf(String viewId) {
    return fixture.commands.stream()
        .filter(command -> command.evidence().view().id().equals(viewId))
        .map(command -> command.action() + " " + command.rule())
        .toList();
  }

  @Test
  void aRuleWithOtherThresholdsContinuesTheShedOfAMovedView() {
    applyRulesWithDifferentThresholds(fixture.webhookUrl);

    fixture.sites[3] = "a";
    changeTopology();
    gateway.powerW = 200;
    fixture.runFor(12_000);
    gateway.powerW = 10;
    fixture.runFor(3_000);

    assertThat(listCommandsOfT3()).containsExactly("SHED b", "RESTORE a");
    assertThat(fixture.listRules().removedRules()).isEmpty();
  }

  @Test
  void rulesWithDifferentWebhooksNeverCoverAMovedViewTogether() {
    applyRulesWithDifferentThresholds("http://other-receiver");

    fixture.sites[3] = "a";
    changeTopology();
    for (int pollIndex = 0; pollIndex < 40; pollIndex++) {
      assertThat(fixture.listStates()).hasSize(4);
      fixture.runFor(200);
    }

    runAtPower(200);
    assertThat(listCommandsOfT3()).containsExactly("SHED a");
  }

  private void moveShedViewToAnotherWebhook() {
    applyRulesWithDifferentThresholds("http://other-receiver");
    runAtPower(200);

    fixture.sites[3] = "a";
    changeTopology();
    fixture.runFor(12_000);
  }

  @Test
  void aShedViewThatMovesToARuleWithAnotherWebhookIsShedOnce() {
    moveShedViewToAnotherWebhook();
    assertThat(listCommandsOfT3()).containsExactly("SHED b");

    runAtPower(10);
    assertThat(listCommandsOfT3()).containsExactly("RESTORE b");
    assertThat(fixture.listRules().removedRules()).isEmpty();
    runAtPower(200);
    assertThat(listCommandsOfT3()).containsExactly("SHED a");
  }

  @Test
  void aRenamedRuleKeepsTheShedOfAMovedView() {
    moveShedViewToAnotherWebhook();
    fixture.name = "renamed";
    Rule renamed = fixture.createRule(WILDCARD, "load_percent", 130, 70, 700);
    fixture.name = "a";
    fixture.below = ActorAddress.parse("substation/S-a");
    fixture.webhookUrl = "http://receiver";
    fixture.applyRules(fixture.createRule(WILDCARD, "load_percent", 120, 80, 500), renamed);
    fixture.runFor(3_000);
    gateway.powerW = 10;
    fixture.runFor(3_000);

    KnownIssue.expectFailure(
        "commands of T3",
        () ->
            assertThat(listCommandsOfT3())
                .as("commands of T3")
                .containsExactly("SHED b", "RESTORE renamed"));
  }

  @Test
  void aMovedViewGetsItsNewRuleIfTheFormerReceiverRejectsTheRestore() {
    moveShedViewToAnotherWebhook();
    gateway.endMeter = 30;
    RuleFixture.Gateway moved = fixture.startGateway(30, 40, 10, "");
    moved.sequence = gateway.sequence;
    fixture.webhookFailure = "status 404";
    fixture.runFor(9_000);

    fixture.webhookFailure = "";
    moved.powerW = 200;
    runAtPower(200);

    assertThat(listCommandsOfT3()).containsExactly("SHED a");
    assertThat(fixture.listRules().removedRules())
        .map(RuleStatus::rule)
        .map(Rule::name)
        .containsExactly("b");
  }

  @ParameterizedTest
  @CsvSource({"a,", "b, transformer/T3"})
  void anInhibitOfEitherRuleCoversAShedViewThatHasMoved(String name, @Nullable String view) {
    moveShedViewToAnotherWebhook();
    OperatorRequest inhibit =
        new OperatorRequest(name, view == null ? null : ActorAddress.parse(view), "", "test");
    cluster.waitForResult(fixture.createOperations("a").inhibitRules(inhibit, 1));
    runAtPower(10);
    assertThat(listCommandsOfT3()).isEmpty();

    OperatorRequest restore =
        new OperatorRequest("b", ActorAddress.parse("transformer/T3"), "", "test");
    cluster.waitForResult(
        fixture.createOperations("a").decideAction(restore, Action.RESTORE, false));
    runAtPower(200);
    assertThat(listCommandsOfT3()).isEmpty();

    cluster.waitForResult(fixture.createOperations("a").releaseInhibits(inhibit, List.of(1L)));
    runAtPower(200);
    assertThat(listCommandsOfT3()).containsExactly("SHED a");
  }

  @Test
  void aLaterStageOfTheNewAncestorDoesNotWaitForTheFormerShed() {
    fixture.sites[2] = "b";
    changeTopology();
    List<Rule> rules = new ArrayList<>();
    for (String name : List.of("a1", "a2", "b1", "b2")) {
      fixture.name = name;
      fixture.below = ActorAddress.parse("substation/S-" + name.charAt(0));
      fixture.webhookUrl = "http://" + name.charAt(0);
      rules.add(
          fixture.createRule(WILDCARD, "load_percent", name.endsWith("1") ? 120 : 150, 80, 500));
    }
    fixture.applyRules(rules.toArray(Rule[]::new));
    runAtPower(130);

    fixture.sites[3] = "a";
    changeTopology();
    fixture.runFor(8_000);
    gateway.powerW = 200;
    fixture.runFor(3_000);

    assertThat(listCommandsOfT3()).containsExactly("SHED b1", "SHED a2");
  }

  /** Site b owns the substation S-b, from which T1 moves within site a. */
  @ParameterizedTest
  @CsvSource({"http://receiver, a", "http://other-receiver, b"})
  void aViewThatLeavesAnUnreachableAncestorIsShedOnce(String webhookOfB, String restoringRule) {
    fixture.substationIds = new String[] {"S-a", "S-b", "S-b", "S-b"};
    applyRulesWithDifferentThresholds(webhookOfB);
    runAtPower(200);
    fixture.substationIds[1] = "S-a";
    changeTopology();
    cluster.listNodes("b").forEach(SimulatedNode::kill);
    gateway.endMeter = 20;
    fixture.runFor(22_000);

    for (long powerW : new long[] {10, 200}) {
      gateway.powerW = powerW;
      fixture.runFor(3_000);
    }

    assertThat(listCommandsOf("T1"))
        .containsExactly("SHED b", "RESTORE " + restoringRule, "SHED a");
  }

  @Test
  void anUnknownStateStaysUnknownUnderTheRuleOfAnotherSite() {
    applyRulesWithDifferentThresholds(fixture.webhookUrl);
    fixture.rollBackSite("b", fixture.captureImages("b"));
    fixture.runFor(3_000);

    fixture.mapSite = "b";
    fixture.sites[3] = "a";
    changeTopology();
    fixture.runFor(8_000);

    assertThat(fixture.listStates())
        .filteredOn(status -> status.rule().name().equals("a"))
        .map(status -> status.command().state())
        .containsExactly(Action.RESTORE, Action.RESTORE, Action.NONE);
  }

  /** Site b owns the substation S-b, from which T1 moves within site a. */
  @Test
  void aMovedViewGetsItsNewRuleWhileTheFormerAncestorIsUnreachable() {
    fixture.substationIds = new String[] {"S-a", "S-b", "S-b", "S-b"};
    applyRulesWithDifferentThresholds(fixture.webhookUrl);
    fixture.substationIds[1] = "S-a";
    changeTopology();
    cluster.listNodes("b").forEach(SimulatedNode::kill);
    gateway.endMeter = 20;
    fixture.runFor(20_000);

    gateway.powerW = 125;
    fixture.runFor(3_000);

    assertThat(fixture.listCommands()).containsExactly("SHED T0", "SHED T1");
  }

  /** T0 to T2 stay below a substation each, and T3 moves among them. */
  @Test
  void aViewThatMovesRepeatedlyIsShedOnceAndRestored() {
    fixture.sites[3] = "a";
    fixture.substationIds = new String[] {"S0", "S1", "S2", "S0"};
    changeTopology();
    List<Rule> rules = new ArrayList<>();
    for (String substationId : List.of("S0", "S1", "S2")) {
      fixture.name = substationId;
      fixture.below = new ActorAddress("substation", substationId);
      rules.add(fixture.createRule(WILDCARD, "load_percent", 120, 80, 500));
    }
    fixture.applyRules(rules.toArray(Rule[]::new));
    assertThat(runAtPower(200)).hasSize(4);

    for (String substationId : List.of("S2", "S1", "S0", "S2", "S1")) {
      fixture.substationIds[3] = substationId;
      changeTopology();
      fixture.runFor(3_000);
    }
    fixture.runFor(6_000);
    gateway.powerW = 10;
    fixture.runFor(3_000);

    assertThat(listCommandsOfT3()).containsExactly("SHED S0", "RESTORE S1");
    assertThat(fixture.listRules().removedRules()).isEmpty();
  }

  @Test
  void bothRulesCoverAViewThatGetsASecondAncestorOfOneType() {
    applyRulesWithDifferentThresholds("http://other-receiver");

    fixture.graphEditor =
        graph ->
            new Graph(
                graph.views().stream()
                    .sorted(Comparator.comparing(view -> view.sourceIds().isEmpty()))
                    .map(view ->
                        view.address().id().equals("S-a") ? addInput(view, "transformer/T3") : view)
                    .toList());
    changeTopology();
    fixture.runFor(20_000);

    runAtPower(200);
    assertThat(listCommandsOfT3()).containsExactly("SHED a", "SHED b");
  }

  /** The owner of R2 cannot list T3 meanwhile, which must not count as its move to R1. */
  @Test
  void bothRulesKeepASharedViewAcrossANetworkPartition() {
    ViewDefinition region =
        new ViewDefinition(
            ActorAddress.parse("region/R2"),
            "a",
            List.of("R2"),
            List.of(),
            "",
            List.of(),
            List.of(ActorAddress.parse("substation/S-b")),
            Map.of());
    fixture.graphEditor =
        graph -> new Graph(Stream.concat(graph.views().stream(), Stream.of(region)).toList());
    changeTopology();
    List<Rule> rules = new ArrayList<>();
    for (String regionId : List.of("R1", "R2")) {
      fixture.name = regionId;
      fixture.below = new ActorAddress("region", regionId);
      fixture.webhookUrl = "http://" + regionId;
      rules.add(fixture.createRule(WILDCARD, "load_percent", 120, 80, 500));
    }
    fixture.applyRules(rules.toArray(Rule[]::new));
    fixture.runFor(20_000);

    cluster.getNetwork().isolate("b");
    fixture.runFor(8_000);
    cluster.getNetwork().heal();
    fixture.runFor(5_000);

    runAtPower(200);
    assertThat(listCommandsOfT3()).containsExactlyInAnyOrder("SHED R1", "SHED R2");
  }

  /** R1 and R2 both reach into site b, so neither set drops S0 while it is disconnected. */
  @ParameterizedTest
  @ValueSource(strings = {"http://receiver", "http://other-receiver"})
  void aViewThatMovesAndReturnsDuringANetworkPartitionIsShedOnce(String webhookOfR2) {
    fixture.transformerCount = 5;
    fixture.sites = new String[] {"a", "a", "a", "b", "b"};
    fixture.substationIds = new String[] {"S0", "S1", "S2", "S3", "S4"};
    fixture.regionIds = new String[] {"R1", "R1", "R2", "R1", "R2"};
    changeTopology();
    gateway.endMeter = 10;
    List<Rule> rules = new ArrayList<>();
    for (String regionId : List.of("R1", "R2")) {
      fixture.name = regionId;
      fixture.below = new ActorAddress("region", regionId);
      rules.add(fixture.createRule("substation/*", "power_w", 1_000, 800, 500));
      fixture.webhookUrl = webhookOfR2;
    }
    fixture.applyRules(rules.toArray(Rule[]::new));

    cluster.getNetwork().isolate("b");
    for (String regionId : List.of("R2", "R1")) {
      fixture.regionIds[0] = regionId;
      fixture.applyTopologyAt("a");
      fixture.runFor(30_000);
    }
    runAtPower(200);
    cluster.getNetwork().heal();
    fixture.runFor(10_000);
    gateway.powerW = 10;
    fixture.runFor(3_000);

    assertThat(listCommandsOf("S0")).containsExactly("SHED R1", "RESTORE R1");
    assertThat(fixture.listRules().removedRules()).isEmpty();
  }

  private static ViewDefinition addInput(ViewDefinition view, String address) {
    return new ViewDefinition(
        view.address(),
        view.site(),
        view.placementPath(),
        view.parameters(),
        view.sourceType(),
        view.sourceIds(),
        Stream.concat(view.inputs().stream(), Stream.of(ActorAddress.parse(address))).toList(),
        view.attributes());
  }

  @Test
  void aViewThatIsAddedIsCoveredAndOneThatIsRestoredCanBeRemoved() {
    fixture.below = ActorAddress.parse(RuleFixture.REGION);
    applyRule();
    fixture.transformerCount = 2;
    changeTopology();
    assertThat(fixture.listStates()).hasSize(2);
    fixture.runFor(10_000);
    fixture.transformerCount = 4;
    changeTopology();
    fixture.runFor(10_000);
    assertThat(runAtPower(200)).hasSize(4);
    fixture.transformerCount = 2;
    assertThatThrownBy(this::changeTopology).hasMessageContaining("awaits 'tieline rules restore'");
  }

  @Test
  void aShedDuringTheRemovalOfItsViewStaysListed() {
    fixture.applyRule(WILDCARD, "load_percent", 120, 80, 0);
    gateway.periodMs = 10;
    fixture.runFor(1_000);
    // The delay converges on the time between the removal's check and its freeze.
    int delayMs = 800;
    for (int attempt = 0; attempt < 200; attempt++) {
      fixture.transformerCount = 3;
      CompletableFuture<Boolean> removal = fixture.startTopologyChange();
      fixture.runFor(delayMs);
      gateway.powerW = 200;
      boolean removed = cluster.waitForResult(removal.exceptionally(failure -> false));
      fixture.runFor(200);
      boolean shed = fixture.listCommands().contains("SHED T3");
      assertThat(removed || shed).as("whether only a shed refused the removal").isTrue();
      if (removed && shed) {
        assertThat(fixture.listRules().removedRules()).hasSize(1);
        cluster.waitForResult(
            fixture
                .createOperations("a")
                .decideAction(
                    new OperatorRequest("rule", ActorAddress.parse("transformer/T3"), "", "test"),
                    Action.RESTORE,
                    true));
        fixture.runFor(500);
        assertThat(fixture.listRules().removedRules()).isEmpty();
        return;
      }
      delayMs = Math.max(0, delayMs + (removed ? -25 : 15));
      gateway.powerW = 50;
      fixture.runFor(500);
      fixture.transformerCount = 4;
      changeTopology();
      fixture.runFor(500);
      fixture.commands.clear();
    }
    throw new AssertionError("no shed fell into the removal");
  }

  @Test
  void aSiteThatMissedTheRemovalGetsItAfterTheHeal() {
    applyRule();
    RuleAdministration administration =
        new RuleAdministration(
            cluster.createAdminClient("a", 2_000 * RuleFixture.MS), cluster.getNewestMap("a"));
    RuleFaults.isolateSiteAfterStaging(fixture, "b");
    assertThatThrownBy(() -> cluster.waitForResult(administration.replaceRules(List.of())))
        .hasMessageContaining("site b");
    cluster.getNetwork().heal();
    fixture.runFor(10_000);
    assertThat(fixture.listRules().wildcards()).isEmpty();
    assertThat(runAtPower(200)).isEmpty();
  }

  @Test
  void aWildcardThatArrivedByItselfContinuesTheShedOfTheRuleThatItReplaces() {
    fixture.applyRule("transformer/T3", "load_percent", 120, 80, 500);
    assertThat(runAtPower(200)).containsExactly("SHED T3");
    runAtPower(100);
    Rule renamed =
        new Rule(
            "other",
            ActorAddress.parse(WILDCARD),
            "load_percent",
            120,
            80,
            500,
            true,
            "http://receiver",
            5_000);
    RuleAdministration administration =
        new RuleAdministration(
            cluster.createAdminClient("a", 2_000 * RuleFixture.MS), cluster.getNewestMap("a"));
    RuleFaults.isolateSiteAfterStaging(fixture, "b");
    assertThatThrownBy(() -> cluster.waitForResult(administration.replaceRules(List.of(renamed))))
        .hasMessageContaining("site b");
    cluster.getNetwork().heal();
    fixture.runFor(10_000);
    cluster.waitForResult(fixture.createAdministration().replaceRules(List.of(renamed)));
    assertThat(fixture.listRules().removedRules()).isEmpty();
    assertThat(runAtPower(10)).containsExactly("RESTORE T3");
  }

  @Test
  void anInvalidWildcardChangesNothing() {
    applyRule();
    assertThatThrownBy(() -> fixture.applyRule(WILDCARD, "lod_percent", 2, 1, 0))
        .hasMessageContaining("no field lod_percent");
    assertThatThrownBy(() -> fixture.applyRule("meter/*", "power_w", 2, 1, 0))
        .hasMessageContaining("type of sources");
    fixture.below = ActorAddress.parse("region/R2");
    assertThatThrownBy(this::applyRule).hasMessageContaining("there is no view region/R2");
    fixture.below = ActorAddress.parse("transformer/T0");
    assertThatThrownBy(this::applyRule).hasMessageContaining("no transformer can be below");
    assertThat(runAtPower(200)).hasSize(4);
  }

  @Test
  void statesAndDecisionsArePaged() {
    applyRule();
    runAtPower(200);
    runAtPower(10);
    RuleAdministration administration = fixture.createAdministration();
    RuleList first =
        cluster.waitForResult(
            administration.listRules(new RuleFilter("rule", null, null, null), 3));
    RuleList second =
        cluster.waitForResult(
            administration.listRules(new RuleFilter("rule", null, null, first.nextKey()), 3));
    assertThat(first.rules()).hasSize(3);
    assertThat(second.rules()).map(status -> status.rule().view().id()).containsExactly("T3");
    assertThat(second.nextKey()).isNull();

    List<Decision> paged = new ArrayList<>();
    for (boolean truncated = true; truncated; ) {
      DecisionFilter.Position after =
          paged.isEmpty() ? null : DecisionFilter.Position.of(paged.getLast());
      RuleAdministration.Audit page =
          cluster.waitForResult(
              administration.readAudit(new DecisionFilter("rule", null, 0, after, 3)));
      paged.addAll(page.decisions());
      truncated = page.truncated();
    }
    assertThat(paged).hasSize(8).isEqualTo(fixture.listDecisions().reversed());
    DecisionFilter filter =
        new DecisionFilter(
            "", ActorAddress.parse("transformer/T3"), paged.get(3).decidedUnixMs(), null, 9);
    assertThat(cluster.waitForResult(administration.readAudit(filter)).decisions())
        .map(Decision::action)
        .containsExactly(Action.RESTORE);
  }
}
