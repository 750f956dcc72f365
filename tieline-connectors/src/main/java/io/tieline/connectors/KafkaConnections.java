package io.tieline.connectors;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Sends requests to individual brokers. Kafka's admin client cannot: it asks only leaders, and only
 * for high watermarks. These classes of kafka-clients are outside its stable API.
 */
final class KafkaConnections implements KafkaProbe.RequestSender, AutoCloseable {
  private static final int REQUEST_TIMEOUT_MS = 2_000;
  private static final int MAX_IN_FLIGHT_COUNT = 8;

  private final Time time = new MonotonicTime();
  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private final List<Node> bootstrapBrokers = new ArrayList<>();

  KafkaConnections(Map<String, Object> properties) {
    AdminClientConfig configuration = new AdminClientConfig(properties);
    List<String> servers = configuration.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG);
    for (InetSocketAddress address :
        ClientUtils.parseAndValidateAddresses(
            servers, configuration.getString(AdminClientConfig.CLIENT_DNS_LOOKUP_CONFIG))) {
      bootstrapBrokers.add(
          new Node(-1 - bootstrapBrokers.size(), address.getHostString(), address.getPort()));
    }
    client =
        ClientUtils.createNetworkClient(
            configuration,
            servers,
            configuration.getString(AdminClientConfig.CLIENT_ID_CONFIG),
            metrics,
            "probe",
            new LogContext(),
            new ApiVersions(),
            time,
            MAX_IN_FLIGHT_COUNT,
            REQUEST_TIMEOUT_MS,
            null,
            new ManualMetadataUpdater(bootstrapBrokers),
            new DefaultHostResolver(),
            null,
            null);
  }

  List<Node> getBootstrapBrokers() {
    return bootstrapBrokers;
  }

  /** Without a connection to {@code broker}, it starts one and fails the request. */
  @Override
  public Future<AbstractResponse> sendRequest(Node broker, AbstractRequest.Builder<?> request) {
    long nowMs = time.milliseconds();
    if (!client.ready(broker, nowMs)) {
      return CompletableFuture.failedFuture(DisconnectException.INSTANCE);
    }
    CompletableFuture<AbstractResponse> result = new CompletableFuture<>();
    client.send(
        client.newClientRequest(
            broker.idString(),
            request,
            nowMs,
            true,
            REQUEST_TIMEOUT_MS,
            response -> {
              if (response.hasResponse()) {
                result.complete(response.responseBody());
              } else {
                result.completeExceptionally(
                    Objects.requireNonNullElse(
                        response.versionMismatch(), DisconnectException.INSTANCE));
              }
            }),
        nowMs);
    // The connection is not ready for another request until this one is written.
    pollResponses();
    return result;
  }

  /** Completes the requests whose responses have arrived, without blocking. */
  void pollResponses() {
    boolean received;
    do {
      received = !client.poll(0, time.milliseconds()).isEmpty();
    } while (received);
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
