package io.tieline.client;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.transport.HttpFailures;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Turns HTTP URLs into binary endpoints, through {@code GET /v1/cluster}. */
final class SeedResolver {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);

  private SeedResolver() {}

  /**
   * Returns the endpoints of {@code options}, then those known to the first node that is in a
   * cluster.
   */
  static List<Endpoint> resolveSeeds(ClientOptions options)
      throws IOException, InterruptedException {
    List<Endpoint> seeds = new ArrayList<>(options.endpoints());
    if (options.urls().isEmpty()) {
      return seeds;
    }
    HttpClient http = options.credentials().createHttpClient();

    List<Endpoint> unjoinedSeeds = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (String url : options.urls()) {
      URI uri = URI.create(url.replaceFirst("/+$", "") + "/v1/cluster");
      HttpRequest request =
          options.credentials().createRequest(uri).timeout(REQUEST_TIMEOUT).build();
      try {
        JsonNode cluster = parseReply(http.send(request, HttpResponse.BodyHandlers.ofString()));

        if (cluster.hasNonNull("cluster_id")) {
          seeds.addAll(readEndpoints(cluster));
          unjoinedSeeds.clear();
          break;
        }
        unjoinedSeeds.addAll(readEndpoints(cluster));
      } catch (IOException | JacksonException | IllegalArgumentException exception) {
        failures.add(HttpFailures.describeFailure(url, exception));
      }
    }
    seeds.addAll(unjoinedSeeds);
    if (seeds.isEmpty()) {
      throw new IOException("no node answered GET /v1/cluster: " + String.join("; ", failures));
    }
    return seeds.stream().distinct().toList();
  }

  private static JsonNode parseReply(HttpResponse<String> response) throws IOException {
    if (response.statusCode() != 200) {
      boolean denied = response.statusCode() == 401 || response.statusCode() == 403;
      throw new IOException(
          "status " + response.statusCode() + (denied ? "; check the token" : ""));
    }
    return JsonMapper.shared().readTree(response.body());
  }

  private static List<Endpoint> readEndpoints(JsonNode cluster) {
    JsonNode self = cluster.path("node");
    List<Endpoint> endpoints = new ArrayList<>();
    endpoints.add(Endpoint.parse(self.path("address").asString()));
    for (JsonNode node : cluster.path("nodes")) {
      if (node.path("site").equals(self.path("site"))) {
        endpoints.add(Endpoint.parse(node.path("address").asString()));
      }
    }
    return endpoints;
  }
}
