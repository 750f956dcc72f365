package io.tieline.cli.rule;

import io.tieline.cli.ConnectionOptions;
import io.tieline.client.transport.Credentials;
import io.tieline.engine.rule.ActionCaller;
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
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends one dispatcher's action. It expires by the node's own clock before this client stops
 * waiting, and goes to the next node only if it has had no effect or may be repeated.
 */
final class ActionClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long EXPIRY_MS = Duration.ofNanos(ActionCaller.MAX_TIMEOUT_NS).toMillis();

  private record Reply(int status, JsonNode body) {
    String getDetail() {
      return body.path("detail").asString("status " + status);
    }
  }

  private final ConnectionOptions connection;
  private final List<String> failures = new ArrayList<>();
  private boolean mayHaveEffect;

  ActionClient(ConnectionOptions connection) {
    this.connection = connection;
  }

  /** Returns the body of a 200 response. {@code isRepeatable} is true for an inhibit. */
  JsonNode postAction(String path, ObjectNode body, boolean isRepeatable)
      throws IOException, InterruptedException {
    Credentials credentials = connection.getCredentials();
    try (HttpClient http = credentials.createHttpClient()) {
      for (String url : connection.getUrls()) {
        Reply clock = sendRequest(http, credentials.createRequest(URI.create(url + "/v1/cluster")));
        if (clock.status() != 200) {
          recordFailure(url, clock, "");
          continue;
        }
        body.put("expires_unix_ms", clock.body().path("now_unix_ms").asLong(0) + EXPIRY_MS);
        Reply reply =
            sendRequest(
                http,
                credentials
                    .createRequest(URI.create(url + path))
                    .POST(HttpRequest.BodyPublishers.ofString(body.toString())));
        if (reply.status() == 200) {
          return reply.body();
        }
        String result = reply.body().path("result").asString("");
        recordFailure(
            url, reply, result.isEmpty() && !isRefusal(reply) ? "; the result is unknown" : "");
        mayHaveEffect |= !isRefusal(reply) && !result.equals("refused");
        if (mayHaveEffect && !isRepeatable) {
          break;
        }
      }
    }
    throw new IOException(String.join("; ", failures));
  }

  private static boolean isRefusal(Reply reply) {
    return reply.status() >= 400 && reply.status() < 500;
  }

  private void recordFailure(String url, Reply reply, String suffix) {
    if (isRefusal(reply) && !mayHaveEffect) {
      throw new IllegalArgumentException(reply.getDetail());
    }
    failures.add(url + ": " + reply.getDetail() + suffix);
  }

  /** The status is 0 without a reply of a node. */
  private static Reply sendRequest(HttpClient http, HttpRequest.Builder request)
      throws InterruptedException {
    String detail;
    try {
      HttpResponse<String> response =
          http.send(request.timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
      return new Reply(response.statusCode(), JsonMapper.shared().readTree(response.body()));
    } catch (IOException exception) {
      detail = HttpFailures.describeCause(exception);
    } catch (JacksonException exception) {
      detail = "the response is not JSON; expected the HTTP URL of a node";
    }
    return new Reply(0, JsonNodeFactory.instance.objectNode().put("detail", detail));
  }
}
