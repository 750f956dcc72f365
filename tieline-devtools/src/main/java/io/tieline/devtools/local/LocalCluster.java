package io.tieline.devtools.local;

import io.tieline.admin.AdminSession;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.client.transport.Credentials;
import io.tieline.devtools.process.FileTrees;
import io.tieline.devtools.process.JavaProcess;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.devtools.process.Polling;
import io.tieline.engine.catalog.operation.ClusterDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Starts and stops the processes of a local cluster. All state is in its directory, so any process
 * can control it.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(180);

  private final Path directory;
  private final LocalNetwork network;
  private final Thread shutdownHook = new Thread(this::stopUnchecked, "stop-local-cluster");

  private volatile boolean temporary;

  private interface Update {
    ClusterFile apply(ClusterFile cluster) throws IOException, InterruptedException;
  }

  private LocalCluster(Path directory) {
    this.directory = directory;
    network = new LocalNetwork(directory);
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(ClusterFile.NAME));
  }

  public static LocalCluster open(Path directory) throws IOException {
    ClusterFile.read(directory);
    return new LocalCluster(directory.toRealPath());
  }

  /** Writes the files of a new cluster and starts nothing. */
  public static LocalCluster create(Path directory, LocalClusterOptions options)
      throws IOException {
    if (exists(directory)) {
      throw new IOException(directory + " already holds a local cluster");
    }
    ClusterLayout.writeFiles(Files.createDirectories(directory).toRealPath(), options);
    return open(directory);
  }

  /**
   * Starts a new cluster with {@code graph}, and returns once every node is ready. It stops on
   * {@link #close} or when this JVM exits.
   */
  public static LocalCluster start(Path directory, LocalClusterOptions options, Graph graph)
      throws IOException, InterruptedException {
    return start(create(directory, options), graph);
  }

  /** Like {@link #start}, in a temporary directory that is deleted when the cluster stops. */
  public static LocalCluster startTemporary(LocalClusterOptions options, Graph graph)
      throws IOException, InterruptedException {
    LocalCluster cluster = create(Files.createTempDirectory("tieline-"), options);
    cluster.temporary = true;
    return start(cluster, graph);
  }

  private static LocalCluster start(LocalCluster cluster, Graph graph)
      throws IOException, InterruptedException {
    cluster.stopOnExit();
    try {
      cluster.startProcesses();
      cluster.initialize(graph);
      cluster.waitUntilReady();
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException exception) {
      cluster.close();
      throw exception;
    }
  }

  public void stopOnExit() {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /**
   * Starts the emulator and each node that is not running, heals any partition, and waits until the
   * nodes answer.
   */
  public void startProcesses() throws IOException, InterruptedException {
    update(cluster ->
        network.getProcess().isRunning()
            ? cluster
            : cluster.withEmulatorPid(network.startProcess().pid()));
    for (LocalNode node : getNodes()) {
      if (!node.toProcess().isRunning()) {
        startNode(node.name());
      }
    }
    network.heal();
    waitForNodes("/healthz");
  }

  /** Runs {@code cluster init} with {@code graph}. */
  public void initialize(Graph graph) throws IOException, InterruptedException {
    LocalClusterOptions options = getOptions();
    initialize(
        ClusterDefinition.create(
            getNodes().stream().map(LocalNode::toNodeInfo).toList(),
            graph,
            Application.find(options.application()),
            options.applicationSettings()));
  }

  /** Runs {@code cluster init} with chosen nodes, thresholds or partition sizes. */
  public void initialize(ClusterDefinition definition) throws IOException, InterruptedException {
    try (AdminSession session = new AdminSession(getCredentials(), START_TIMEOUT)) {
      session.initializeCluster(definition, message -> {});
    }
    update(ClusterFile::withInitialized);
  }

  /** Waits until every node reports that it is ready. */
  public void waitUntilReady() throws IOException, InterruptedException {
    waitForNodes("/readyz");
  }

  /** Returns whether {@code node} reports within {@code timeout} that it is ready. */
  public boolean waitUntilReady(LocalNode node, Duration timeout)
      throws IOException, InterruptedException {
    try (HttpClient http = getCredentials().createHttpClient()) {
      return pollNode(http, node, "/readyz", timeout).isEmpty();
    }
  }

  public boolean isInitialized() throws IOException {
    return ClusterFile.read(directory).initialized();
  }

  /** Returns an administrator's credentials. */
  public Credentials getCredentials() throws IOException {
    return getOptions().tls()
        ? new LocalSecurity(directory).readAdminCredentials()
        : Credentials.NONE;
  }

  public Path getDirectory() {
    return directory;
  }

  public LocalNetwork getNetwork() {
    return network;
  }

  public LocalClusterOptions getOptions() throws IOException {
    return ClusterFile.read(directory).options();
  }

  /** Returns the nodes with their latest pids, site by site. */
  public List<LocalNode> getNodes() throws IOException {
    return ClusterFile.read(directory).nodes();
  }

  public LocalNode getNode(String name) throws IOException {
    return ClusterFile.read(directory).getNode(name);
  }

  /** Starts a node on whatever its data directory holds, and returns once the process runs. */
  public LocalNode startNode(String name) throws IOException, InterruptedException {
    update(cluster -> {
      LocalNode node = getNode(name);
      // A signal that was sent just before this call takes a moment to end the process.
      if (!Polling.waitUntil(() -> !node.toProcess().isRunning(), Duration.ofSeconds(2))) {
        throw new IOException("node " + name + " is already running with pid " + node.pid());
      }
      node.toProcess().waitForExit();
      List<String> jvmOptions = new ArrayList<>(cluster.options().listProcessOptions());
      jvmOptions.add("-Dtieline.sync_delay_file=" + node.resolveSyncDelayFile());
      setSyncDelay(name, Duration.ZERO);
      JavaProcess process =
          JavaProcess.start(
              Path.of(node.logFile()),
              jvmOptions,
              "io.tieline.server.ServerMain",
              List.of("--config", node.resolveConfigurationFile().toString()));
      List<LocalNode> nodes = new ArrayList<>(cluster.nodes());
      nodes.set(nodes.indexOf(node), node.withPid(process.pid()));
      return cluster.withNodes(nodes);
    });
    return getNode(name);
  }

  /** Emulates a slow disk: each sync of the node takes {@code delay} longer, until it restarts. */
  public void setSyncDelay(String name, Duration delay) throws IOException {
    // The node has mapped the file, so it must not be truncated.
    Files.write(
        getNode(name).resolveSyncDelayFile(),
        ByteBuffer.allocate(Long.BYTES).putLong(delay.toNanos()).array(),
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE);
  }

  /** Kills every process and keeps the data. What was acknowledged is already on disk. */
  public void stop() throws IOException, InterruptedException {
    List<JavaProcess> processes =
        new ArrayList<>(getNodes().stream().map(LocalNode::toProcess).toList());
    processes.add(network.getProcess());
    JavaProcess.killAll(processes);
  }

  @Override
  public void close() {
    stopUnchecked();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException exception) {
      // The JVM is exiting, and the hook finds nothing left to stop.
    }
  }

  private synchronized void stopUnchecked() {
    try {
      if (exists(directory)) {
        stop();
      }
      if (temporary) {
        FileTrees.deleteTree(directory);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void update(Update update) throws IOException, InterruptedException {
    try (FileChannel lockFile =
        FileChannel.open(
            directory.resolve("cluster.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      lockFile.lock();
      JsonFiles.write(
          directory.resolve(ClusterFile.NAME), update.apply(ClusterFile.read(directory)));
    }
  }

  private void waitForNodes(String path) throws IOException, InterruptedException {
    try (HttpClient http = getCredentials().createHttpClient()) {
      for (LocalNode node : getNodes()) {
        String problem = pollNode(http, node, path, START_TIMEOUT);
        if (!problem.isEmpty()) {
          throw new IOException(problem);
        }
      }
    }
  }

  /** Returns an empty string once {@code path} returns 200, or else the last answer. */
  private static String pollNode(HttpClient http, LocalNode node, String path, Duration timeout)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(node.httpUrl() + path))
            .timeout(Duration.ofSeconds(5))
            .build();
    AtomicReference<String> lastAnswer = new AtomicReference<>("");
    boolean answered =
        Polling.waitUntil(
            () -> {
              if (!node.toProcess().isRunning()) {
                throw new IOException(
                    "node "
                        + node.name()
                        + " has stopped; "
                        + node.logFile()
                        + " ends with:\n"
                        + node.toProcess().readLogTail());
              }
              try {
                HttpResponse<String> response =
                    http.send(request, HttpResponse.BodyHandlers.ofString());
                lastAnswer.set(response.body());
                return response.statusCode() == 200;
              } catch (IOException exception) {
                lastAnswer.set(exception.toString());
                return false;
              }
            },
            timeout);
    return answered
        ? ""
        : request.uri()
            + " did not return 200 within "
            + timeout.toSeconds()
            + " s: "
            + lastAnswer.get();
  }
}
