package io.tieline.testkit.simulation.closedloop;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.RuleOperations;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Inhibit;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Dispatchers who inhibit and release rules from any site, often two for one target, while the
 * {@link RuleOperator} edits and moves them. It checks that no rule's command is sent between an
 * inhibit's acknowledgement and the start of its own release.
 */
final class Inhibitor {
  private static final long SECOND_NS = 1_000_000_000;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final RuleOperator operator;
  private final List<RuleOperations> clients;

  /** By the inhibit's id. */
  private final Map<Long, OperatorRequest> acknowledged = new TreeMap<>();

  private boolean stopped;
  private CompletableFuture<?> running = CompletableFuture.completedFuture(true);

  Inhibitor(SimulatedCluster cluster, RuleOperator operator) {
    this.cluster = cluster;
    this.operator = operator;
    world = cluster.getWorld();
    random = world.getRandom().split();
    clients =
        cluster.listSites().stream()
            .map(site ->
                new RuleOperations(
                    cluster.createAdminClient(site).withRetryTimeout(2 * SECOND_NS),
                    cluster.getNewestMap(site)))
            .toList();
    world.schedule(random.nextLong(20 * SECOND_NS), this::startInhibit);
  }

  /** Call this for each attempt. */
  void checkAttempt(Decision command) {
    for (OperatorRequest request : acknowledged.values()) {
      if (command.justification().cause() != Decision.Cause.OPERATOR
          && (request.name().isEmpty() || request.name().equals(command.rule()))) {
        throw new Violation(
            "INHIBITED_COMMAND",
            "%s was sent after the inhibit of %s".formatted(command, request.describeTarget()));
      }
    }
  }

  private RuleOperations selectClient() {
    return clients.get(random.nextInt(clients.size()));
  }

  private void startInhibit() {
    if (stopped) {
      return;
    }
    boolean named = random.nextBoolean();
    String name = named ? operator.getRuleName() : "";
    ActorAddress view = named && random.nextBoolean() ? operator.getView() : null;
    List<CompletableFuture<?>> releases = new ArrayList<>();
    for (String dispatcher : random.nextBoolean() ? List.of("alice") : List.of("alice", "bob")) {
      OperatorRequest request = new OperatorRequest(name, view, dispatcher, "test");
      long id = random.nextLong();
      CompletableFuture<Boolean> released = new CompletableFuture<>();
      releases.add(released);
      CompletableFuture<?> result =
          sendInhibit(selectClient(), request, id)
              .thenRun(() ->
                  world.schedule(
                      random.nextLong(8 * SECOND_NS), () -> startRelease(request, id, released)));
      running = CompletableFuture.allOf(running, result);
    }
    CompletableFuture.allOf(releases.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> world.schedule(random.nextLong(30 * SECOND_NS), this::startInhibit));
  }

  private CompletableFuture<Boolean> sendInhibit(
      RuleOperations client, OperatorRequest request, long id) {
    return client
        .inhibitRules(request, id)
        .handle((sites, failure) -> {
          world.writeLog(
              request.operator(),
              "inhibited " + request.describeTarget() + ": " + (failure == null ? sites : failure));
          if (failure == null && sites.isEmpty()) {
            acknowledged.put(id, request);
          }
          return true;
        });
  }

  private void startRelease(OperatorRequest request, long id, CompletableFuture<Boolean> released) {
    if (stopped) {
      return;
    }
    acknowledged.remove(id);
    CompletableFuture<?> result =
        selectClient()
            .releaseInhibits(request, random.nextBoolean() ? List.of(id) : List.of())
            .handle((release, failure) -> {
              world.writeLog(
                  request.operator(), "released: " + (failure == null ? release : failure));
              return released.complete(true);
            });
    running = CompletableFuture.allOf(running, result);
  }

  /** Follows {@link #releaseAll}. */
  void inhibitAll() {
    cluster.waitForResult(
        sendInhibit(
            createClient(), new OperatorRequest("", null, "alice", "test"), random.nextLong()));
  }

  /** Replicas may have been replaced since {@link #clients} got their maps. */
  RuleOperations createClient() {
    return new RuleOperations(clients.getFirst().admin(), cluster.getMergedMap());
  }

  /**
   * Stops, and releases every inhibit. The last fault may still last, so it retries for as long as
   * any command.
   */
  void releaseAll() {
    stopped = true;
    cluster.waitForResult(running);
    acknowledged.clear();
    long deadlineNs = world.getTimeNs() + AdminClient.DEFAULT_RETRY_TIMEOUT_NS;
    while (true) {
      RuleOperations client = createClient();
      RuleList list =
          cluster.waitForResult(new RuleAdministration(client.admin(), client.map()).listRules());
      if (list.inhibits().isEmpty() && list.unreachableSites().isEmpty()) {
        return;
      }
      if (world.getTimeNs() > deadlineNs) {
        throw new Violation("MISSING_COMMAND", "the inhibits are not released: " + list);
      }
      for (Inhibit inhibit : list.inhibits()) {
        OperatorRequest request = new OperatorRequest(inhibit.rule(), inhibit.view(), "", "test");
        cluster.waitForResult(
            client
                .releaseInhibits(request, List.of(inhibit.id()))
                .handle((release, failure) -> true));
      }
      world.runFor(SECOND_NS / 5);
    }
  }
}
