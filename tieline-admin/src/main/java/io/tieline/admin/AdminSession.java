package io.tieline.admin;

import io.tieline.client.transport.Credentials;
import io.tieline.engine.catalog.operation.ClusterDefinition;
import io.tieline.engine.catalog.operation.ClusterInitializer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.control.ControlClient;
import io.tieline.transport.HttpFailures;
import io.tieline.transport.NettyLoop;
import io.tieline.transport.TransportOptions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An event loop for administrative operations. Any thread but that loop may use it. */
public final class AdminSession implements AutoCloseable {
  private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_REQUEST_ATTEMPT_COUNT = 5;

  private final CompletableFuture<Void> loopFailure = new CompletableFuture<>();
  private final Credentials credentials;
  private final NettyLoop loop;
  private final AdminClient admin;

  /** Creates a session that retries each step of an operation for {@code retryTimeout}. */
  public AdminSession(Credentials credentials, Duration retryTimeout) {
    this.credentials = credentials;
    loop =
        new NettyLoop(
            TransportOptions.forClient("", loopFailure::completeExceptionally)
                .withCredentials(credentials));
    ControlClient control = new ControlClient(loop);
    // Operations would retry a refusal for the role, or take it for an unreachable site.
    control.setForbiddenListener(
        message -> loopFailure.completeExceptionally(new IOException(message)));
    admin = new AdminClient(loop, control, retryTimeout.toNanos());
  }

  /** Starts {@code operation} on the loop and waits for its result. */
  public <T> T runOperation(Function<AdminClient, CompletableFuture<T>> operation)
      throws IOException, InterruptedException {
    CompletableFuture<T> result =
        loop.submit(() -> operation.apply(admin)).thenCompose(future -> future);
    loopFailure.whenComplete((ignored, failure) -> result.completeExceptionally(failure));
    return waitForResult(result);
  }

  /**
   * Sends an idempotent request to a node that has answered by HTTP, and repeats it after a
   * failure. On busy cores, loading the transport's classes can use up the timeout of a first
   * request.
   */
  public <T> T runRequest(Function<AdminClient, CompletableFuture<T>> request)
      throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return runOperation(request);
      } catch (IOException exception) {
        if (attemptCount == MAX_REQUEST_ATTEMPT_COUNT
            || !(exception.getCause() instanceof AdminException)) {
          throw exception;
        }
      }
    }
  }

  /** Runs {@code cluster init}. {@code progressListener} is called on the loop. */
  public ClusterMap initializeCluster(
      ClusterDefinition definition, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    ClusterInitializer initializer = new ClusterInitializer(admin, definition, progressListener);
    return runOperation(ignored -> initializer.start());
  }

  /** Returns the map from the first of the nodes at {@code urls} that has one. */
  public ClusterMap fetchMap(List<String> urls) throws IOException, InterruptedException {
    return fetchContact(urls).map();
  }

  /**
   * Like {@link #fetchMap}, with the newest version of each site that any of those nodes has. A
   * disconnected site can have changed its addresses.
   */
  public ClusterMap fetchNewestMap(List<String> urls) throws IOException, InterruptedException {
    ClusterMap newest = null;
    List<String> failures = new ArrayList<>();
    for (String url : urls) {
      try {
        ClusterMap map = fetchMap(List.of(url));
        newest = newest == null ? map : newest.mergeWith(map);
      } catch (IOException exception) {
        failures.add(String.valueOf(exception.getMessage()));
      }
    }
    if (newest == null) {
      throw new IOException(String.join("; ", failures));
    }
    return newest;
  }

  /** A node that answered, and its copy of the map. */
  public record Contact(NodeInfo node, ClusterMap map) {}

  /**
   * Returns the first of the nodes at {@code urls} that has a map. From then on, the session
   * refuses the nodes of other clusters.
   */
  public Contact fetchContact(List<String> urls) throws IOException, InterruptedException {
    List<String> failures = new ArrayList<>();
    for (String url : urls) {
      try {
        NodeInfo node = fetchNodes(List.of(url)).getFirst();
        ClusterMap map = runRequest(client -> client.getMap(node.endpoint()));
        loop.execute(() -> loop.setClusterId(map.getSettings().clusterId()));
        return new Contact(node, map);
      } catch (IOException exception) {
        failures.add(String.valueOf(exception.getMessage()));
      }
    }
    throw new IOException(String.join("; ", failures));
  }

  /**
   * Returns {@code members}, with those that answer at one of {@code urls} as they are configured
   * now.
   */
  public List<NodeInfo> fetchPresentAddresses(List<NodeInfo> members, List<String> urls)
      throws InterruptedException {
    Map<String, NodeInfo> nodesByName = new LinkedHashMap<>();
    members.forEach(member -> nodesByName.put(member.name(), member));
    for (String url : urls) {
      try {
        NodeInfo node = fetchNodes(List.of(url)).getFirst();
        nodesByName.replace(node.name(), node);
      } catch (IOException ignored) {
        // The node keeps its address from the map.
      }
    }
    return List.copyOf(nodesByName.values());
  }

  /** Asks the node at each HTTP URL, all at once, how it is configured. */
  public List<NodeInfo> fetchNodes(List<String> urls) throws IOException, InterruptedException {
    try (HttpClient http = credentials.createHttpClient()) {
      List<CompletableFuture<HttpResponse<String>>> responses =
          urls.stream()
              .map(url ->
                  credentials
                      .createRequest(URI.create(url + "/v1/cluster"))
                      .timeout(HTTP_TIMEOUT)
                      .build())
              .map(request -> http.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
              .toList();
      List<NodeInfo> nodes = new ArrayList<>();
      for (int index = 0; index < urls.size(); index++) {
        nodes.add(parseNode(urls.get(index), responses.get(index)));
      }
      return nodes;
    }
  }

  @Override
  public void close() {
    loop.close();
  }

  private static NodeInfo parseNode(
      String url, CompletableFuture<HttpResponse<String>> pendingResponse)
      throws IOException, InterruptedException {
    try {
      HttpResponse<String> response = pendingResponse.get();
      if (response.statusCode() != 200) {
        throw new IOException(
            response.uri()
                + " returned "
                + response.statusCode()
                + ": "
                + response.body().lines().findFirst().orElse(""));
      }
      JsonNode node = JsonMapper.shared().readTree(response.body()).required("node");
      return new NodeInfo(
          node.required("name").asString(),
          node.required("site").asString(),
          Endpoint.parse(node.required("address").asString()),
          node.required("http_url").asString(),
          node.path("rack").stringValue(""),
          node.path("host").stringValue(""));
    } catch (ExecutionException exception) {
      throw new IOException(
          HttpFailures.describeFailure(
              url, Objects.requireNonNullElse(exception.getCause(), exception)),
          exception);
    } catch (JacksonException exception) {
      throw new IOException("the server at " + url + " is not a Tieline node", exception);
    }
  }

  private static <T> T waitForResult(CompletableFuture<T> result)
      throws IOException, InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof IllegalArgumentException invalid) {
        throw invalid;
      }
      Throwable cause = exception.getCause();
      throw new IOException(cause == null ? null : cause.getMessage(), cause);
    }
  }
}
