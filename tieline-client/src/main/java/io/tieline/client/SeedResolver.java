package io.tieline.client;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.protocol.runtime.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Turns HTTP URLs into binary endpoints, through {@code GET /v1/cluster}. */
final class SeedResolver {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);

  /** {@code role} is what the node says of the credentials; {@code ADMIN} if no node was asked. */
  record Seeds(List<Endpoint> endpoints, Role role) {}

  private SeedResolver() {}

  /** Returns the endpoints of {@code options}, then those known to the first URL that answers. */
  static Seeds resolveSeeds(ClientOptions options) throws IOException, InterruptedException {
    List<Endpoint> seeds = new ArrayList<>(options.endpoints());
    if (options.urls().isEmpty()) {
      return new Seeds(seeds, Role.ADMIN);
    }
    HttpClient http = options.credentials().createHttpClient();
    Role role = Role.ADMIN;
    List<String> failures = new ArrayList<>();
    for (String url : options.urls()) {
      URI uri = URI.create(url.replaceFirst("/+$", "") + "/v1/cluster");
      HttpRequest request =
          options.credentials().createRequest(uri).timeout(REQUEST_TIMEOUT).build();
      try {
        JsonNode cluster = parseReply(http.send(request, HttpResponse.BodyHandlers.ofString()));
        role = Role.valueOf(cluster.path("role").asString("admin").toUpperCase(Locale.ROOT));
        seeds.addAll(readEndpoints(cluster));
        break;
      } catch (IOException | JacksonException | IllegalArgumentException exception) {
        String message = exception.getMessage();
        failures.add(
            url + ": " + (message == null ? exception.getClass().getSimpleName() : message));
      }
    }
    if (seeds.isEmpty()) {
      throw new IOException("no node answered GET /v1/cluster: " + String.join("; ", failures));
    }
    return new Seeds(seeds.stream().distinct().toList(), role);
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
