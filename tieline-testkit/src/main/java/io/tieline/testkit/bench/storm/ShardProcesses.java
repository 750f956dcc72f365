package io.tieline.testkit.bench.storm;

import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.load.GatewayOptions;
import io.tieline.devtools.load.SequenceMode;
import io.tieline.devtools.load.Shard;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalNode;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.devtools.process.PortAllocator;
import io.tieline.grid.topology.GridShape;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.ShardResult;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.SerializationFeature;

/**
 * Runs all shards but the first of a local storm as child processes. A client has a connection to
 * each node of its site, so one process could exceed its limit of open files.
 */
public final class ShardProcesses implements AutoCloseable {
  /** With as many subscribers, these take about 5,000 sockets in a site of five nodes. */
  private static final int MAX_GATEWAYS_PER_PROCESS = 512;

  /** A child's only argument, as JSON. */
  record Task(
      String clusterDirectory,
      String resultFile,
      Shard shard,
      String coordinator,
      GridShape shape,
      StormOptions storm,
      long windowMs,
      long warmUpMs,
      int subscriberCount) {}

  private record Child(Process process, Path resultFile) {}

  private final List<Child> children = new ArrayList<>();
  private volatile boolean closed;

  /**
   * Starts the children, and returns the options of shard 0. A child's failure interrupts the
   * caller.
   */
  BenchOptions startChildren(BenchOptions options, StormPlan plan, LocalCluster cluster)
      throws IOException {
    if (plan.gateways.size() <= MAX_GATEWAYS_PER_PROCESS) {
      return options;
    }
    int siteCount = plan.shape.siteCount();
    int shardCount =
        siteCount * Math.ceilDiv(plan.gateways.size(), siteCount * MAX_GATEWAYS_PER_PROCESS);
    String coordinator = "127.0.0.1:" + new PortAllocator().allocatePort();
    for (int index = 1; index < shardCount; index++) {
      startChild(
          new Task(
              cluster.getDirectory().toString(),
              cluster.getDirectory().resolve("shard-" + index + ".json").toString(),
              new Shard(index, shardCount),
              coordinator,
              plan.shape,
              plan.options,
              plan.schedule.windowMs(),
              options.warmUp().toMillis(),
              options.subscriberCount()));
    }
    return options.withTarget(createTarget(cluster, new Shard(0, shardCount), coordinator));
  }

  private void startChild(Task task) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            ShardProcesses.class.getName(),
            JsonFiles.MAPPER.writeValueAsString(task)));
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    children.add(new Child(process, Path.of(task.resultFile())));
    Thread caller = Thread.currentThread();
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          if (process.onExit().join().exitValue() != 0 && !closed) {
            caller.interrupt();
          }
        });
  }

  private static BenchOptions.Remote createTarget(
      LocalCluster cluster, Shard shard, String coordinator) throws IOException {
    return new BenchOptions.Remote(
        new ClusterAccess(
            cluster.getNodes().stream().map(LocalNode::httpUrl).toList(), cluster.getCredentials()),
        shard,
        coordinator);
  }

  List<StormResult> waitForResults() throws IOException, InterruptedException {
    List<StormResult> results = new ArrayList<>();
    for (Child child : children) {
      child.process().waitFor();
      results.add(ShardResult.readFile(child.resultFile(), StormResult.KEY, StormResult.class));
    }
    return results;
  }

  @Override
  public void close() {
    closed = true;
    children.forEach(child -> child.process().destroyForcibly());
  }

  /** Runs one {@link Task}. It ends with its parent. */
  public static void main(String[] arguments) {
    ProcessHandle.current()
        .parent()
        .ifPresent(parent ->
            Thread.ofPlatform()
                .daemon()
                .start(() -> {
                  parent.onExit().join();
                  Runtime.getRuntime().halt(1);
                }));
    try {
      runTask(JsonFiles.MAPPER.readValue(arguments[0], Task.class));
    } catch (IOException | InterruptedException | RuntimeException exception) {
      LoggerFactory.getLogger(ShardProcesses.class).error("a shard of the storm failed", exception);
      System.exit(1);
    }
    System.exit(0);
  }

  private static void runTask(Task task) throws IOException, InterruptedException {
    BenchOptions options =
        new BenchOptions(
            task.shape(),
            0,
            Duration.ofMillis(task.windowMs()),
            Duration.ofMillis(task.warmUpMs()),
            0,
            GatewayOptions.DEFAULT,
            task.subscriberCount(),
            SequenceMode.MIXED,
            createTarget(
                LocalCluster.open(Path.of(task.clusterDirectory())),
                task.shard(),
                task.coordinator()),
            _ -> {});
    Files.writeString(
        Path.of(task.resultFile()),
        JsonFiles.MAPPER
            .writer()
            .without(SerializationFeature.INDENT_OUTPUT)
            .writeValueAsString(new StormScenario(task.storm()).run(options).toMap()));
  }
}
