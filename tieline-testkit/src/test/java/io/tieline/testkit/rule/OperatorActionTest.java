package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.ActionCaller;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleOperations;
import io.tieline.engine.rule.RuleOperations.Release;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Inhibit;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.event.EventQuery;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** When a dispatcher's action takes effect, and what its reply says, in one site of three nodes. */
class OperatorActionTest {
  private static final String VIEW = "transformer/T0";
  private static final OperatorRequest ALL_RULES = new OperatorRequest("", null, "alice", "storm");

  private final RuleFixture fixture = new RuleFixture(new GridApplication(), List.of("a"));
  private final SimulatedCluster cluster = fixture.cluster;
  private final RuleFixture.Gateway gateway = fixture.startGateway(0, 40, 50, "");
  private final RuleOperations operations = fixture.createOperations("a");

  OperatorActionTest() {
    fixture.applyPowerRule(VIEW, 500);
  }

  private static OperatorRequest createRequest(String operator, String reason) {
    return new OperatorRequest("rule", ActorAddress.parse(VIEW), operator, reason);
  }

  private void inhibitRule(String operator, String reason, long id) {
    cluster.waitForResult(operations.inhibitRules(createRequest(operator, reason), id));
  }

  private Release releaseInhibits(String operator, Long... ids) {
    return cluster.waitForResult(
        operations.releaseInhibits(createRequest(operator, "done"), List.of(ids)));
  }

  private CompletableFuture<Decision> startShed(RuleOperations client) {
    return client.decideAction(createRequest("alice", "alarm"), Action.SHED, true);
  }

  private List<SimulatedNode> listFollowers() {
    SimulatedNode owner = fixture.findOwner(VIEW);
    return cluster.listNodes("a").stream().filter(node -> node != owner).toList();
  }

  /** Runs {@code task} once, when the first frame that contains {@code method} is sent. */
  private void runAtRequest(String method, Runnable task) {
    AtomicBoolean done = new AtomicBoolean();
    cluster
        .getWorld()
        .setFrameFilter((from, to, service, frame) -> {
          if (new String(frame, StandardCharsets.ISO_8859_1).contains(method)
              && !done.getAndSet(true)) {
            cluster.getWorld().schedule(0, task);
          }
          return frame;
        });
  }

  @Test
  void aReleaseEndsOnlyTheInhibitsThatItNames() {
    inhibitRule("alice", "crew 1", 1);
    inhibitRule("bob", "crew 2", 2);
    gateway.powerW = 200;
    assertThat(releaseInhibits("carol", 1L).remainingInhibits()).map(Inhibit::id).containsOnly(2L);
    assertThatThrownBy(() -> releaseInhibits("carol", 1L)).hasMessageContaining("is in force");
    fixture.runFor(5_000);
    assertThat(fixture.commands).isEmpty();
    releaseInhibits("carol", 2L);
    fixture.waitForCommand();
  }

  @Test
  void aReleaseWithoutIdsEndsOnlyTheCallersOwnInhibitAndItsRepetitions() {
    inhibitRule("alice", "crew 1", 1);
    inhibitRule("alice", "crew 1", 2);
    inhibitRule("bob", "crew 2", 3);
    inhibitRule("bob", "crew 3", 4);
    assertThat(releaseInhibits("alice").inhibitIds()).containsOnly(1L, 2L);
    for (String operator : List.of("alice", "bob")) {
      assertThatThrownBy(() -> releaseInhibits(operator))
          .hasMessageContaining("0000000000000003 by bob, reason 'crew 2'");
    }
    assertThat(fixture.listRules().inhibits()).map(Inhibit::id).containsOnly(3L, 4L);
  }

  @Test
  void aReleaseWaitsForAnElection() {
    inhibitRule("alice", "crew", 1);
    fixture.findOwner(VIEW).kill();
    assertThat(releaseInhibits("alice").unreachableSites()).isEmpty();
  }

  @Test
  void aNodeThatWasPausedDuringAShedDropsIt() {
    SimulatedLoop process = (SimulatedLoop) operations.admin().getLoop();
    runAtRequest("rule.prepare-decision", process::pause);
    CompletableFuture<?> shed = startShed(operations);
    fixture.runFor(7_000);
    process.resume();
    assertThatThrownBy(() -> cluster.waitForResult(shed))
        .hasMessageContaining("nothing was changed");
    fixture.runFor(3_000);
    assertThat(fixture.listDecisions()).isEmpty();
  }

  @Test
  void anOwnerDropsAnActionThatArrivesAfterItsReply() {
    List<SimulatedNode> nodes = cluster.listNodes("a");
    runAtRequest("rule.submit-action", () -> nodes.forEach(node -> node.getLoop().pause()));
    RuleOperations client =
        new RuleOperations(
            operations.admin(),
            operations.map(),
            new ActionCaller(100 * RuleFixture.MS, () -> false));
    assertThatThrownBy(() -> cluster.waitForResult(client.inhibitRules(ALL_RULES)))
        .hasMessageContaining("the result is unknown");
    nodes.forEach(node -> node.getLoop().resume());
    fixture.runFor(5_000);
    assertThat(fixture.listRules().inhibits()).isEmpty();
  }

  @Test
  void aShedWhoseCallerHasDisconnectedIsDropped() {
    AtomicBoolean disconnected = new AtomicBoolean();
    runAtRequest("rule.prepare-decision", () -> disconnected.set(true));
    ActionCaller caller = new ActionCaller(ActionCaller.MAX_TIMEOUT_NS, disconnected::get);
    CompletableFuture<?> shed =
        startShed(new RuleOperations(operations.admin(), operations.map(), caller));
    assertThatThrownBy(() -> cluster.waitForResult(shed))
        .hasMessageContaining("nothing was changed");
    assertThat(fixture.listDecisions()).isEmpty();
  }

  @Test
  void anOwnerThatHasJustLostItsMajorityDoesNotLogARelease() {
    inhibitRule("alice", "crew", 1);
    List<SimulatedNode> followers = listFollowers();
    followers.forEach(node -> node.getLoop().pause());
    assertThatThrownBy(() -> releaseInhibits("alice", 1L))
        .hasMessageContaining("nothing was changed");
    followers.forEach(node -> node.getLoop().resume());
    fixture.runFor(5_000);
    assertThat(fixture.listRules().inhibits()).hasSize(1);
  }

  @Test
  void anInhibitThatNoPartitionHasIsRefused() {
    listFollowers().forEach(SimulatedNode::kill);
    fixture.runFor(3_000);
    assertThatThrownBy(() -> cluster.waitForResult(operations.inhibitRules(ALL_RULES)))
        .hasMessageContaining("nothing was changed");
  }

  @Test
  void anInhibitThatCommitsAfterItsReplyHasItsEvent() {
    List<SimulatedNode> followers = listFollowers();
    followers.forEach(node -> node.getLoop().pause());
    assertThatThrownBy(() -> cluster.waitForResult(operations.inhibitRules(ALL_RULES)))
        .hasMessageContaining("the result is unknown");
    followers.forEach(node -> node.getLoop().resume());
    fixture.runFor(5_000);
    assertThat(fixture.listRules().inhibits()).hasSize(1);
    assertThat(listLoggedActions()).containsExactly("inhibit");
  }

  @Test
  void aCommittedShedIsReportedAlthoughItsSiteThenFails() {
    runAtRequest("rule.audit", () -> cluster.listNodes("a").forEach(SimulatedNode::kill));
    assertThat(cluster.waitForResult(startShed(operations)).action()).isEqualTo(Action.SHED);
  }

  private List<Object> listLoggedActions() {
    TimelineService timeline = fixture.findOwner(VIEW).getNode().getTimelineService();
    return cluster
        .waitForResult(timeline.readEvents(EventQuery.ALL.withLimit(1_000)))
        .events()
        .stream()
        .filter(event -> event.type().equals("operator_action"))
        .map(event -> event.value().get("action"))
        .toList();
  }
}
