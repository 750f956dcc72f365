package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tieline.api.ActorAddress;
import io.tieline.client.ClientOptions;
import io.tieline.client.TielineClient;
import io.tieline.client.View;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.server.event.EventFormat;
import io.tieline.testkit.local.LocalCluster;
import io.tieline.testkit.local.LocalClusterOptions;
import io.tieline.testkit.local.LocalNode;
import io.tieline.testkit.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What every source promises, checked between a real broker with TLS and passwords and a real
 * cluster.
 */
abstract class SourceTestBase {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ActorAddress TRANSFORMER = ActorAddress.parse("transformer/T1");

  @TempDir Path directory;

  @SuppressWarnings("NullAway.Init")
  private LocalCluster cluster;

  @SuppressWarnings("NullAway.Init")
  private TielineClient client;

  private long sequence;

  abstract void startBroker() throws Exception;

  abstract void stopBroker() throws Exception;

  abstract void signalBroker(String signal) throws Exception;

  abstract void publishMessage(String text) throws Exception;

  abstract Source createSource(MessageSink sink);

  /** Checks that each wrong credential or TLS setting stops the source with its cause. */
  abstract void checkRefusals() throws Exception;

  /** Checks what the broker has stored, after the last source has stopped. */
  void checkBrokerState() throws Exception {}

  @BeforeEach
  void startServers() throws Exception {
    Topology topology =
        new Topology(List.of(new Transformer("T1", "S1", "R1", "a", 400_000, List.of("M1", "M2"))));
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            LocalClusterOptions.create(GridApplication.NAME, List.of("a"))
                .withEmulatedInSite(false),
            GridGraph.build(topology));
    client =
        TielineClient.connect(
            ClientOptions.forUrls(List.of(cluster.getNodes().getFirst().httpUrl())));
    CertificateAuthority.open(directory.resolve("other"));
    CertificateAuthority.open(directory)
        .issueCertificate(
            "broker",
            List.of("127.0.0.1"),
            CertificateAuthority.DEFAULT_VALIDITY,
            directory.resolve("broker.pem"),
            directory.resolve("broker.key"));
    startBroker();
  }

  @AfterEach
  void stopServers() throws Exception {
    try (LocalCluster stoppedCluster = cluster;
        TielineClient closedClient = client) {
      stopBroker();
    }
  }

  @Test
  void savesEachEventOnceAndFlagsALostBroker() throws Exception {
    checkRefusals();
    RunningSource first = new RunningSource(this::createSource);
    waitUntil(() -> {
      publishMessage("{\"meter_id\": \"unknown\", \"timestamp_ms\": 1, \"power_w\": 1}");
      assertThat(first.sink.getCounts().rejectedCount()).isPositive();
    });
    publishMessage("{\"meter_id\": ");
    publishReadings();
    waitForReadings();

    // With the cluster paused nothing is saved, so the stopped source must not have acknowledged.
    signalNodes("STOP");
    long messageCount = first.sink.getCounts().messageCount();
    publishReadings();
    waitUntil(() -> assertThat(first.sink.getCounts().messageCount()).isGreaterThan(messageCount));
    first.stop();
    for (LocalNode node : cluster.getNodes()) {
      node.toProcess().kill();
      cluster.startNode(node.name());
    }
    publishReadings();

    RunningSource second = new RunningSource(this::createSource);
    waitForReadings();
    waitUntilFresh();
    signalBroker("STOP");
    waitUntil(() ->
        assertThat(client.get(TRANSFORMER).getFreshness().reason())
            .isEqualTo(StaleReason.FEED_BEHIND));
    signalBroker("CONT");
    waitUntilFresh();
    waitForReadings();
    second.stop();

    RunningSource third = new RunningSource(this::createSource);
    publishReadings();
    waitForReadings();
    third.stop();
    assertThat(third.sink.getCounts()).isEqualTo(new SourceCounts(1, 2, 0, 0));
    checkBrokerState();
  }

  void assertRefused(Function<MessageSink, Source> factory, String cause) throws Exception {
    RunningSource refused = new RunningSource(factory);
    assertThatThrownBy(refused::stop)
        .cause()
        .isInstanceOf(IOException.class)
        .hasMessageContaining(cause);
    refused.sink.close();
  }

  void publishReadings() throws Exception {
    String reading =
        "{\"meter_id\": \"%s\", \"timestamp_ms\": %2$d, \"sequence\": %2$d, \"power_w\": %2$d}";
    sequence++;
    publishMessage(
        "[" + reading.formatted("M1", sequence) + "," + reading.formatted("M2", sequence) + "]");
  }

  void waitForReadings() {
    waitUntil(() -> {
      View view = client.get(TRANSFORMER);
      assertThat(view.getField("reading_count")).isEqualTo(2 * sequence);
      assertThat(view.getField("power_w")).isEqualTo(2 * sequence);
    });
  }

  private void waitUntilFresh() {
    waitUntil(() -> {
      publishReadings();
      assertThat(client.get(TRANSFORMER).getStatus()).isEqualTo(ViewStatus.FRESH);
    });
  }

  private void signalNodes(String signal) throws Exception {
    for (LocalNode node : cluster.getNodes()) {
      node.toProcess().sendSignal(signal);
    }
  }

  static void waitUntil(ThrowingRunnable assertion) {
    await().atMost(TIMEOUT).pollInSameThread().ignoreExceptions().untilAsserted(assertion);
  }

  final class RunningSource {
    final MessageSink sink = new MessageSink(client, "", EventFormat.JSON, "broker");
    private final Source source;
    private final FutureTask<Boolean> task;

    RunningSource(Function<MessageSink, Source> factory) throws InterruptedException {
      source = factory.apply(sink);
      task =
          new FutureTask<>(() -> {
            source.run();
            return true;
          });
      Thread.ofPlatform().daemon().start(task);
    }

    void stop() throws Exception {
      source.stop();
      task.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      sink.close();
    }
  }
}
