package io.tieline.testkit.verification.fault;

import io.tieline.admin.AdminSession;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalNode;
import io.tieline.devtools.process.FileTrees;
import io.tieline.devtools.process.JavaProcess;
import io.tieline.devtools.process.Polling;
import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.engine.catalog.operation.UnsalvagedHistoryException;
import io.tieline.engine.recovery.SiteConfirmation;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.server.disk.StoppedDirectory;
import io.tieline.testkit.simulation.oracle.RemovalRefusalChecker;
import io.tieline.testkit.simulation.oracle.Violation;
import io.tieline.testkit.verification.fault.FaultScope.Step;
import io.tieline.testkit.verification.fault.FaultScope.Target;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.Violation.Check;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** Faults of processes and their data directories. Each ends once its nodes are ready again. */
record NodeFaults(
    LocalCluster cluster,
    FaultScope scope,
    AdminSession admin,
    HttpClient http,
    BooleanSupplier areSitesDisturbed) {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

  /** A gateway gives up on a request after this time, so no acknowledgement arrives later. */
  static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);

  /** Sends {@code signal}, runs {@code whileDown}, starts the nodes and runs {@code afterStart}. */
  void runRestart(String kind, List<String> names, String signal, Step whileDown, Step afterStart)
      throws IOException, InterruptedException {
    List<JavaProcess> processes = listProcesses(names);
    scope.runFault(
        kind,
        Target.forNodes(names),
        () -> {
          if (!signal.equals("KILL")) {
            for (JavaProcess process : processes) {
              process.sendSignal(signal);
              process.waitForExit();
            }
          }
          JavaProcess.killAll(processes);
        },
        whileDown,
        () -> startNodes(names, afterStart));
  }

  List<JavaProcess> listProcesses(List<String> names) throws IOException {
    List<JavaProcess> processes = new ArrayList<>();
    for (String name : names) {
      processes.add(cluster.getNode(name).toProcess());
    }
    return processes;
  }

  private void startNodes(List<String> names, Step afterStart)
      throws IOException, InterruptedException {
    for (String name : names) {
      cluster.startNode(name);
    }
    afterStart.run();
    for (String name : names) {
      waitUntilReady(name);
    }
  }

  /**
   * Copies the nodes' disks, runs {@code afterCopy}, kills the nodes and starts them on the copies.
   */
  void runRollback(List<String> names, Step afterCopy, Step whileDown)
      throws IOException, InterruptedException {
    List<JavaProcess> processes = listProcesses(names);
    scope.runFault(
        Fault.SITE_ROLLBACK,
        Target.forNodes(names),
        () -> {
          for (JavaProcess process : processes) {
            pauseProcess(process);
          }
          for (String name : names) {
            saveData(name);
          }
          for (JavaProcess process : processes) {
            process.sendSignal("CONT");
          }
          int copiedMs = scope.recorder().readClockMs();
          afterCopy.run();
          // Other sites must have seen rows that the copies lack.
          Polling.waitUntil(
              () -> scope.recorder().isFreshSince(copiedMs + 1_000), RECOVERY_TIMEOUT);
          JavaProcess.killAll(processes);
        },
        () -> {
          for (String name : names) {
            restoreData(name);
          }
          Thread.sleep(REPLY_TIMEOUT);
          whileDown.run();
        },
        () -> startNodes(names, () -> {}));
  }

  boolean reportsLoss() throws IOException, InterruptedException {
    return !collectStatus().listPartitionsWithLoss().isEmpty();
  }

  void acknowledgeLosses() throws IOException, InterruptedException {
    ClusterMap map = admin.fetchMap(listUrls());
    admin.runOperation(client -> LossAcknowledgement.acknowledgeLosses(client, map));
  }

  private ClusterStatus collectStatus() throws IOException, InterruptedException {
    ClusterMap map = admin.fetchMap(listUrls());
    return admin.runOperation(client -> ClusterStatus.collect(client, map));
  }

  private static void pauseProcess(JavaProcess process) throws IOException, InterruptedException {
    process.sendSignal("STOP");
    // Threads stop one by one after the signal.
    Thread.sleep(20);
  }

  void runPause(String name, Step during) throws IOException, InterruptedException {
    JavaProcess process = cluster.getNode(name).toProcess();
    scope.runFault(
        FaultKind.PAUSE.formatName(),
        Target.forNodes(List.of(name)),
        () -> pauseProcess(process),
        during,
        () -> process.sendSignal("CONT"));
  }

  /** Drains a node and adds it again. No promise allows that to disturb a client. */
  void runDrain(String name) throws IOException, InterruptedException {
    runDrain(name, () -> addNode(name));
  }

  private void runDrain(String name, Step afterDrain) throws IOException, InterruptedException {
    scope.runFault(
        FaultKind.DRAIN_NODE.formatName(),
        Target.NONE,
        () -> {},
        () -> editMembership(editor -> editor.drainNode(name)),
        afterDrain);
  }

  /** Drains, removes and stops a node, then adds a new one with the same name and addresses. */
  void runReplacement(String name, Step whileDown) throws IOException, InterruptedException {
    runDrain(name, () -> {});
    scope.runFault(
        FaultKind.REPLACE_NODE.formatName(),
        Target.forNodes(List.of(name)),
        () -> {
          removeNode(name);
          JavaProcess.killAll(List.of(cluster.getNode(name).toProcess()));
          deleteData(name);
        },
        whileDown,
        () -> {
          cluster.startNode(name);
          addNode(name);
        });
  }

  /** The checker accepts a reported loss, so the node's deposed histories are not salvaged. */
  private void removeNode(String name) throws IOException, InterruptedException {
    try {
      editMembership(editor -> editor.removeNode(name));
    } catch (IOException exception) {
      if (!(exception.getCause() instanceof UnsalvagedHistoryException refusal)) {
        throw exception;
      }
      JavaProcess.killAll(List.of(cluster.getNode(name).toProcess()));
      try (StoppedDirectory directory = new StoppedDirectory(findDataDirectory(name))) {
        RemovalRefusalChecker.checkRefusal(refusal, directory.getFiles());
      } catch (Violation violation) {
        throw new IOException(violation.getMessage(), violation);
      }
      editMembership(editor -> editor.removeNode(name));
    }
  }

  void addNode(String name) throws IOException, InterruptedException {
    LocalNode node = cluster.getNode(name);
    editMembership(editor -> editor.addNode(node.toNodeInfo()));
  }

  private void editMembership(Function<MembershipEditor, CompletableFuture<SiteMap>> edit)
      throws IOException, InterruptedException {
    ClusterMap map = admin.fetchMap(listUrls());
    admin.runOperation(client -> edit.apply(new MembershipEditor(client, map, line -> {})));
  }

  List<String> listUrls() throws IOException {
    return cluster.getNodes().stream().map(LocalNode::httpUrl).toList();
  }

  /** Waits until every replica has joined, which ends a disk regression. */
  void waitUntilHealthy() throws IOException, InterruptedException {
    if (!Polling.waitUntil(() -> collectStatus().healthy(), RECOVERY_TIMEOUT)) {
      throw new IOException(
          "the cluster is not healthy 60 s after the last fault: " + collectStatus());
    }
  }

  /** Starts each node that exited although no fault stopped it, and reports it. */
  void restartCrashedNodes() throws IOException, InterruptedException {
    for (LocalNode node : cluster.getNodes()) {
      if (!node.toProcess().isRunning()) {
        String log = node.toProcess().readLogTail();
        scope.recorder().recordViolation(Check.NO_RECOVERY, node.name() + " exited: " + log);
        runRestart("crash", List.of(node.name()), "KILL", () -> {}, () -> {});
      }
    }
  }

  /** A node may refuse a corrupt directory; the documented repair is an empty one. */
  void replaceDiskIfRefused(String name) throws IOException, InterruptedException {
    LocalNode node = cluster.getNode(name);
    Polling.waitUntil(() -> isReady(node) || !node.toProcess().isRunning(), RECOVERY_TIMEOUT);
    if (!node.toProcess().isRunning()) {
      String lastLine = node.toProcess().readLogTail().lines().toList().getLast();
      scope.log().accept(name + " refused its directory: " + lastLine);
      deleteData(name);
      cluster.startNode(name);
    }
  }

  void waitUntilReady(String name) throws IOException, InterruptedException {
    LocalNode node = cluster.getNode(name);
    if (!Polling.waitUntil(() -> isReady(node), RECOVERY_TIMEOUT)) {
      throw new IOException(name + " is not ready after 60 s: " + node.toProcess().readLogTail());
    }
  }

  private boolean isReady(LocalNode node) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(node.httpUrl() + "/readyz"))
            .timeout(Duration.ofSeconds(3))
            .build();
    try {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      // Without a fault between sites, a site must be confirmed unaided.
      if (response.body().contains("confirm-site") && areSitesDisturbed.getAsBoolean()) {
        ClusterMap map = admin.fetchMap(List.of(node.httpUrl()));
        if (admin
                .runOperation(client ->
                    ClusterStatus.collectSite(
                        client, Objects.requireNonNull(map.findSite(node.site()))))
                .confirmationWait()
            != null) {
          admin.runOperation(client -> SiteConfirmation.confirmSite(client, map, node.site()));
        }
      }
      return response.statusCode() == 200;
    } catch (IOException exception) {
      return false;
    }
  }

  void deleteData(String name) throws IOException {
    FileTrees.deleteTree(findDataDirectory(name));
  }

  /** Copies the data directory of a paused node. */
  void saveData(String name) throws IOException {
    Path source = findDataDirectory(name);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, source.resolveSibling("old-data").resolve(source.relativize(path)));
      }
    }
  }

  void restoreData(String name) throws IOException {
    deleteData(name);
    Files.move(findDataDirectory(name).resolveSibling("old-data"), findDataDirectory(name));
  }

  /** Flips a bit of a random file, in a byte that is not zero, since logs may be preallocated. */
  void flipBit(String name, SplittableRandom random) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(findDataDirectory(name))) {
      files =
          paths.filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0).toList();
    }
    Path path = files.get(random.nextInt(files.size()));
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      for (int attempt = 0; attempt < 100_000; attempt++) {
        long offset = random.nextLong(file.length());
        file.seek(offset);
        int original = file.read();
        if (original != 0) {
          file.seek(offset);
          file.write(original ^ (1 << random.nextInt(8)));
          scope.log().accept("flipped a bit at offset " + offset + " of " + path);
          return;
        }
      }
    }
  }

  private Path findDataDirectory(String name) throws IOException {
    return Path.of(cluster.getNode(name).dataDirectory());
  }
}
