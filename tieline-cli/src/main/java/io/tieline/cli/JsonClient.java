package io.tieline.cli;

import io.tieline.api.ActorAddress;
import io.tieline.client.ClientOptions;
import io.tieline.client.TielineClient;
import io.tieline.client.transport.Credentials;
import io.tieline.protocol.ingest.RouterOptions;
import io.tieline.runtime.Role;
import io.tieline.transport.HttpFailures;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Idempotent requests to the first node that can answer. */
public final class JsonClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A response's body, and the URL of the node that sent it. */
  public record Reply(String url, JsonNode body) {}

  private JsonClient() {}

  public static String encodeAddress(ActorAddress address) {
    return encodeSegment(address.type()) + "/" + encodeSegment(address.id());
  }

  public static String encodeSegment(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20").replace(".", "%2E");
  }

  /**
   * Connects a Java client in the site of the first node that answers. The client would retry a
   * refusal without end, so this checks {@code role} first.
   */
  public static TielineClient connectClient(ConnectionOptions connection, String role)
      throws IOException, InterruptedException {
    return connectClient(connection, role, RouterOptions.DEFAULT);
  }

  public static TielineClient connectClient(
      ConnectionOptions connection, String role, RouterOptions routerOptions)
      throws IOException, InterruptedException {
    JsonNode cluster =
        sendRequest(
                connection,
                connection.getUrls(),
                "GET",
                "/v1/cluster",
                TIMEOUT,
                body ->
                    body.hasNonNull("cluster_id")
                        ? ""
                        : "the node has not joined a cluster yet; a new cluster needs 'tieline cluster init'")
            .body();
    String actualRole = cluster.path("role").asString("");
    if (!parseRole(actualRole).includes(parseRole(role))) {
      throw new IllegalArgumentException(
          "the command needs the role " + role + "; the token has the role " + actualRole);
    }

    return TielineClient.connect(
        ClientOptions.forUrls(connection.getUrls())
            .withRouterOptions(routerOptions)
            .withCredentials(connection.getCredentials())
            .withSite(cluster.path("node").path("site").asString("")));
  }

  private static Role parseRole(String name) {
    return Role.valueOf(name.toUpperCase(Locale.ROOT));
  }

  /** Returns the body of a 200 response; otherwise the exception has each node's cause. */
  public static JsonNode fetchJson(ConnectionOptions connection, String path)
      throws IOException, InterruptedException {
    return sendRequest(connection, "GET", path);
  }

  /** Like {@link #fetchJson(ConnectionOptions, String)}, with a {@code timeout} for each node. */
  public static JsonNode fetchJson(ConnectionOptions connection, String path, Duration timeout)
      throws IOException, InterruptedException {
    return sendRequest(connection, connection.getUrls(), "GET", path, timeout, body -> "").body();
  }

  /** Like {@link #fetchJson(ConnectionOptions, String)}, but asks {@code urls} in their order. */
  public static Reply fetchReply(ConnectionOptions connection, List<String> urls, String path)
      throws IOException, InterruptedException {
    return sendRequest(connection, urls, "GET", path, TIMEOUT, body -> "");
  }

  /** Like {@link #fetchJson}, with any idempotent {@code method} that takes no body. */
  public static JsonNode sendRequest(ConnectionOptions connection, String method, String path)
      throws IOException, InterruptedException {
    return sendRequest(connection, connection.getUrls(), method, path, TIMEOUT, body -> "").body();
  }

  /** {@code problemFinder} returns why the next node must be asked instead, or an empty string. */
  private static Reply sendRequest(
      ConnectionOptions connection,
      List<String> urls,
      String method,
      String path,
      Duration timeout,
      Function<JsonNode, String> problemFinder)
      throws IOException, InterruptedException {
    Credentials credentials = connection.getCredentials();
    List<String> failures = new ArrayList<>();
    try (HttpClient http = credentials.createHttpClient()) {
      for (String url : urls) {
        try {
          HttpResponse<String> response =
              http.send(
                  credentials
                      .createRequest(URI.create(url + path))
                      .method(method, HttpRequest.BodyPublishers.noBody())
                      .timeout(timeout)
                      .build(),
                  HttpResponse.BodyHandlers.ofString());
          JsonNode body = JsonMapper.shared().readTree(response.body());
          if (response.statusCode() == 200) {
            String problem = problemFinder.apply(body);
            if (problem.isEmpty()) {
              return new Reply(url, body);
            }
            failures.add(url + ": " + problem);
            continue;
          }
          String detail = body.path("detail").asString("status " + response.statusCode());
          if (response.statusCode() < 500) {
            throw new IllegalArgumentException(detail);
          }
          failures.add(url + ": " + detail);
        } catch (IOException exception) {
          failures.add(HttpFailures.describeFailure(url, exception));
        } catch (JacksonException exception) {
          failures.add(url + ": the response is not JSON; expected the HTTP URL of a node");
        }
      }
    }
    throw new IOException(String.join("; ", failures));
  }
}
