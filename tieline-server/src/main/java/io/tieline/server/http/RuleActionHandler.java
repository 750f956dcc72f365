package io.tieline.server.http;

import io.tieline.api.ActorAddress;
import io.tieline.csv.CsvException;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleOperations;
import io.tieline.engine.rule.book.Action;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.server.rule.DecisionJson;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.JsonNodeType;
import tools.jackson.databind.node.ObjectNode;

/** Serves a dispatcher's actions on rules. */
record RuleActionHandler(
    NodeBridge node, AdminClient admin, RequestGuard guard, BodyReader bodies) {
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

  /** The path ends with the action, which follows the rule's name unless it is for all rules. */
  Future<?> takeAction(RoutingContext request) {
    Parameters.checkNames(request);
    RuleOperations operations = new RuleOperations(admin, node.getMap());
    String path = Parameters.getPathSuffix(request, 2);
    String action = path.substring(path.lastIndexOf('/') + 1);
    String name = path.substring(0, Math.max(0, path.lastIndexOf('/')));
    return bodies.readBody(
        request,
        body -> {
          RequestGuard.repeatCheck(request);
          return callOperation(
                  createOperation(
                      operations, action, name, guard.getTokenName(request), parseBody(body)))
              .compose(json -> sendReply(request.response(), json));
        });
  }

  private static Future<Void> sendReply(HttpServerResponse response, ObjectNode json) {
    response.putHeader(HttpHeaders.CONTENT_TYPE, Responses.JSON);
    if (!json.path("unreachable_sites").isEmpty()) {
      response
          .setStatusCode(503)
          .putHeader("Retry-After", "1")
          .putHeader(HttpHeaders.CONTENT_TYPE, "application/problem+json");
    }
    return response.end(json + "\n");
  }

  private Supplier<CompletableFuture<ObjectNode>> createOperation(
      RuleOperations operations, String action, String name, String operator, JsonNode json) {
    OperatorRequest request;
    try {
      request =
          new OperatorRequest(
              name,
              json.hasNonNull("view") ? ActorAddress.parse(json.path("view").asString()) : null,
              operator,
              json.hasNonNull("reason") ? json.path("reason").asString() : "");
    } catch (IllegalArgumentException exception) {
      throw createInvalidBody(String.valueOf(exception.getMessage()));
    }
    boolean sendsCommand =
        !json.hasNonNull("send_command") || json.path("send_command").asBoolean();
    boolean decides =
        action.equals("shed") || (action.equals("restore") && !request.hasWildcardView());
    if (decides) {
      return () ->
          operations
              .decideAction(
                  request, action.equals("shed") ? Action.SHED : Action.RESTORE, sendsCommand)
              .thenApply(DecisionJson::formatDecision);
    }
    if (!sendsCommand) {
      throw createInvalidBody("send_command applies only to the shed or restore of one view");
    }
    return () ->
        (switch (action) {
              case "inhibit" -> operations.inhibitRules(request);
              case "release" -> operations.releaseRules(request);
              default -> operations.restoreViews(request);
            })
            .thenApply(sites -> formatBroadcast(action, request, sites));
  }

  /**
   * A reply with unreachable sites is a problem, so that no client takes it for an acknowledgement.
   */
  private ObjectNode formatBroadcast(
      String action, OperatorRequest request, List<String> unreachableSites) {
    String summary = "the %s of %s".formatted(action, request.describeTarget());
    admin
        .getLoop()
        .getLog()
        .logWarning(
            "operator '%s' requested %s, with the reason: %s; unreachable sites: %s"
                .formatted(request.operator(), summary, request.reason(), unreachableSites));
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    if (!unreachableSites.isEmpty()) {
      json.put("type", "about:blank")
          .put("title", "Service Unavailable")
          .put("status", 503)
          .put("reason", "sites_unreachable");
      json.put(
          "detail",
          "%s is not confirmed in the sites %s, and is in force in any other. %s"
              .formatted(
                  summary,
                  unreachableSites,
                  action.equals("restore")
                      ? "Repeat it when they return"
                      : "They get it when they return, and until then may act as before"));
    }
    json.put("action", action).put("rule", request.name().isEmpty() ? null : request.name());
    json.put("view", Objects.toString(request.view(), null));
    unreachableSites.forEach(json.putArray("unreachable_sites")::add);
    return json;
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

  private Future<ObjectNode> callOperation(Supplier<CompletableFuture<ObjectNode>> operation) {
    return node.<Future<ObjectNode>>callNode(
            NODE_TIMEOUT_MS,
            reply ->
                operation
                    .get()
                    .whenComplete((json, failure) ->
                        reply.accept(
                            failure == null
                                ? Future.succeededFuture(json)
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
