package io.tieline.server.http;

import io.tieline.api.ActorAddress;
import io.tieline.csv.CsvException;
import io.tieline.engine.rule.Decision;
import io.tieline.engine.rule.RestoreRequest;
import io.tieline.engine.rule.RuleRestorer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.server.rule.DecisionJson;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.util.Map;
import java.util.NoSuchElementException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeType;

/** Serves an operator's restore of a rule. */
record RestoreHandler(NodeBridge node, AdminClient admin, RequestGuard guard, BodyReader bodies) {
  /** How long each step waits for a partition's owner. It covers an election. */
  static final long RETRY_TIMEOUT_NS = 2_000_000_000L;

  private static final long NODE_TIMEOUT_MS = 9_000;
  private static final int MAX_BODY_BYTES = 8 << 10;
  private static final Map<String, JsonNodeType> MEMBER_TYPES =
      Map.of(
          "reason",
          JsonNodeType.STRING,
          "view",
          JsonNodeType.STRING,
          "send_command",
          JsonNodeType.BOOLEAN);

  Future<?> restoreRule(RoutingContext request) {
    Parameters.checkNames(request);
    ClusterMap map = node.getMap();
    return bodies.readBody(
        request,
        body -> {
          RequestGuard.repeatCheck(request);
          return submitRestore(map, parseRequest(request, body))
              .compose(decision ->
                  request
                      .response()
                      .putHeader(HttpHeaders.CONTENT_TYPE, Responses.JSON)
                      .end(DecisionJson.formatDecision(decision) + "\n"));
        });
  }

  private RestoreRequest parseRequest(RoutingContext request, BodyReader.Body body) {
    String path = Parameters.getPathSuffix(request, 2);
    JsonNode json = parseBody(body);
    try {
      return new RestoreRequest(
          path.substring(0, path.lastIndexOf('/')),
          json.hasNonNull("view") ? ActorAddress.parse(json.path("view").asString()) : null,
          guard.getTokenName(request),
          json.hasNonNull("reason") ? json.path("reason").asString() : "",
          !json.hasNonNull("send_command") || json.path("send_command").asBoolean());
    } catch (IllegalArgumentException exception) {
      throw createInvalidBody(String.valueOf(exception.getMessage()));
    }
  }

  private static JsonNode parseBody(BodyReader.Body body) {
    if (body.getLength() > MAX_BODY_BYTES) {
      throw new HttpProblem(413, "body_too_large", "the body exceeds " + MAX_BODY_BYTES + " bytes");
    }
    String expected =
        "expected a JSON object with the string reason, and optionally the string view and the boolean send_command";
    JsonNode json;
    try {
      json =
          JsonMapper.shared()
              .reader()
              .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .readTree(body);
    } catch (JacksonException exception) {
      throw createInvalidBody("the body is not valid JSON; " + expected);
    }
    if (!json.isObject()) {
      throw createInvalidBody(expected);
    }
    json.forEachEntry((name, value) -> {
      if (!MEMBER_TYPES.containsKey(name)
          || (!value.isNull() && value.getNodeType() != MEMBER_TYPES.get(name))) {
        throw createInvalidBody("invalid member " + CsvException.quoteText(name) + "; " + expected);
      }
    });
    return json;
  }

  private static HttpProblem createInvalidBody(String detail) {
    return new HttpProblem(400, "invalid_body", detail);
  }

  private Future<Decision> submitRestore(ClusterMap map, RestoreRequest restore) {
    return node.<Future<Decision>>callNode(
            NODE_TIMEOUT_MS,
            reply ->
                new RuleRestorer(admin, map)
                    .restoreRule(restore)
                    .whenComplete((decision, failure) ->
                        reply.accept(
                            failure == null
                                ? Future.succeededFuture(decision)
                                : Future.failedFuture(convertFailure(failure)))))
        .compose(result -> result);
  }

  private static HttpProblem convertFailure(Throwable wrapped) {
    Throwable failure = AdminClient.unwrapFailure(wrapped);
    String detail = String.valueOf(failure.getMessage());
    return switch (failure) {
      case NoSuchElementException _ -> new HttpProblem(404, "unknown_rule", detail);
      case IllegalArgumentException _ -> new HttpProblem(409, "rule_conflict", detail);
      default -> new HttpProblem(503, "owner_unreachable", detail);
    };
  }
}
