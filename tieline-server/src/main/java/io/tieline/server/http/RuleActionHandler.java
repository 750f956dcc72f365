package io.tieline.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tieline.engine.rule.ActionCaller;
import io.tieline.engine.rule.ActionFailure;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleOperations;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Inhibit;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.server.rule.DecisionJson;
import io.tieline.server.rule.RuleJson;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Serves a dispatcher's actions on rules. An action's deadline counts from the earliest time at
 * which its request may have arrived, and a closed connection ends it.
 */
record RuleActionHandler(
    NodeBridge node,
    AdminClient admin,
    RequestGuard guard,
    BodyReader bodies,
    ArrivalEstimator arrivals) {
  /** How long the preparation of a decision waits for an owner. It covers an election. */
  static final long RETRY_TIMEOUT_NS = 2_000_000_000L;

  private static final long NODE_TIMEOUT_MS = 9_000;
  private static final long NS_PER_MS = 1_000_000;

  /** The time for reading the end of a connection that follows a delayed request. */
  private static final long CLOSURE_DELAY_MS = 20;

  /** The path ends with the action, which follows the rule's name unless it is for all rules. */
  Future<?> takeAction(RoutingContext request) {
    Parameters.checkNames(request);
    ClusterMap map = node.getMap();
    long arrivalNs = node.readElapsedNs() - arrivals.estimateWaitNs();
    BooleanSupplier hasDisconnected = HalfClosure.createClosureCheck(request.request());
    String path = Parameters.getPathSuffix(request, 2);
    String action = path.substring(path.lastIndexOf('/') + 1);
    String name = path.substring(0, Math.max(0, path.lastIndexOf('/')));
    return bodies.readBody(
        request,
        content -> {
          RequestGuard.repeatCheck(request);
          RuleActionBody body =
              RuleActionBody.parseBody(content, name, guard.getTokenName(request));
          Function<RuleOperations, CompletableFuture<ObjectNode>> operation =
              createOperation(action, body);
          long deadlineNs = computeDeadlineNs(arrivalNs, body.expiresUnixMs());
          return request
              .vertx()
              .timer(CLOSURE_DELAY_MS)
              .compose(ignored ->
                  callOperation(() -> {
                    long timeoutNs = deadlineNs - node.readElapsedNs();
                    return timeoutNs <= 0 || hasDisconnected.getAsBoolean()
                        ? CompletableFuture.completedFuture(formatExpiry())
                        : operation.apply(
                            new RuleOperations(
                                admin, map, new ActionCaller(timeoutNs, hasDisconnected)));
                  }))
              .compose(json -> sendReply(request.response(), json));
        });
  }

  private long computeDeadlineNs(long arrivalNs, long expiresUnixMs) {
    long nowNs = node.readElapsedNs();
    long remainingMs = Math.clamp(expiresUnixMs - System.currentTimeMillis(), 0, NODE_TIMEOUT_MS);
    return Math.min(arrivalNs + ActionCaller.MAX_TIMEOUT_NS, nowNs + remainingMs * NS_PER_MS);
  }

  private static Future<Void> sendReply(HttpServerResponse response, ObjectNode json) {
    boolean isProblem = json.path("status").isInt();
    Responses.setStatus(response, isProblem ? json.path("status").asInt() : 200);
    return response
        .putHeader(
            HttpHeaders.CONTENT_TYPE, isProblem ? "application/problem+json" : Responses.JSON)
        .end(json + "\n");
  }

  private Function<RuleOperations, CompletableFuture<ObjectNode>> createOperation(
      String action, RuleActionBody body) {
    OperatorRequest request = body.request();
    if (!body.inhibitIds().isEmpty() && !action.equals("release")) {
      throw RuleActionBody.createInvalidBody("inhibit_ids applies only to a release");
    }
    if (action.equals("shed") || (action.equals("restore") && !request.hasWildcardView())) {
      return operations ->
          operations
              .decideAction(
                  request,
                  action.equals("shed") ? Action.SHED : Action.RESTORE,
                  body.sendsCommand())
              .thenApply(DecisionJson::formatDecision);
    }
    if (!body.sendsCommand()) {
      throw RuleActionBody.createInvalidBody(
          "send_command applies only to the shed or restore of one view");
    }
    return operations ->
        switch (action) {
          case "inhibit" -> inhibitRules(operations, request);
          case "release" -> releaseInhibits(operations, request, body.inhibitIds());
          case "confirm" ->
              operations
                  .confirmRules(request)
                  .thenApply(sites ->
                      formatBroadcast("confirmation", request, sites).put("action", action));
          default ->
              operations
                  .restoreViews(request)
                  .thenApply(sites -> formatBroadcast(action, request, sites));
        };
  }

  private CompletableFuture<ObjectNode> inhibitRules(
      RuleOperations operations, OperatorRequest request) {
    long id = admin.getLoop().getRandom().nextLong();
    return operations
        .inhibitRules(request, id)
        .thenApply(sites -> addInhibitIds(formatBroadcast("inhibit", request, sites), List.of(id)));
  }

  private CompletableFuture<ObjectNode> releaseInhibits(
      RuleOperations operations, OperatorRequest request, List<Long> inhibitIds) {
    return operations
        .releaseInhibits(request, inhibitIds)
        .thenApply(release -> {
          ObjectNode json = formatBroadcast("release", request, release.unreachableSites());
          ArrayNode remaining = json.putArray("remaining_inhibits");
          release.remainingInhibits().stream().map(RuleJson::formatInhibit).forEach(remaining::add);
          return addInhibitIds(json, release.inhibitIds());
        });
  }

  private static ObjectNode addInhibitIds(ObjectNode json, List<Long> ids) {
    ids.stream().map(Inhibit::formatId).forEach(json.putArray("inhibit_ids")::add);
    return json;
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
    ObjectNode json =
        unreachableSites.isEmpty()
            ? JsonNodeFactory.instance.objectNode()
            : formatProblem(
                503,
                "sites_unreachable",
                "committed",
                "%s is not confirmed in the sites %s, and is in force in any other. %s"
                    .formatted(
                        summary,
                        unreachableSites,
                        action.equals("inhibit") || action.equals("release")
                            ? "They get it when they return, and until then may act as before"
                            : "Repeat it when they return"));
    json.put("action", action).put("rule", request.name().isEmpty() ? null : request.name());
    json.put("view", Objects.toString(request.view(), null));
    unreachableSites.forEach(json.putArray("unreachable_sites")::add);
    return json;
  }

  private Future<ObjectNode> callOperation(Supplier<CompletableFuture<ObjectNode>> operation) {
    return node.<ObjectNode>callNode(
            NODE_TIMEOUT_MS,
            reply ->
                operation.get().exceptionally(RuleActionHandler::formatFailure).thenAccept(reply))
        .otherwise(timeout -> formatUnknownResult("overloaded", timeout));
  }

  private static ObjectNode formatFailure(Throwable wrapped) {
    Throwable failure = AdminClient.unwrapFailure(wrapped);
    String detail = String.valueOf(failure.getMessage());
    return switch (failure) {
      case NoSuchElementException _ -> formatProblem(404, "unknown_rule", "refused", detail);
      case IllegalArgumentException _ -> formatProblem(409, "rule_conflict", "refused", detail);
      case ActionFailure action ->
          formatProblem(
              503, "owner_unreachable", action.isResultUnknown() ? "unknown" : "refused", detail);
      default -> formatUnknownResult("owner_unreachable", failure);
    };
  }

  private static ObjectNode formatUnknownResult(String reason, Throwable failure) {
    return formatProblem(503, reason, "unknown", failure.getMessage() + "; the result is unknown");
  }

  private static ObjectNode formatExpiry() {
    return formatProblem(
        503,
        "action_expired",
        "refused",
        "the node was paused, expires_unix_ms has passed or the client has closed its connection; nothing was changed, so repeat the action");
  }

  private static ObjectNode formatProblem(int status, String reason, String result, String detail) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("type", "about:blank")
        .put("title", HttpResponseStatus.valueOf(status).reasonPhrase())
        .put("status", status)
        .put("reason", reason)
        .put("detail", detail)
        .put("result", result);
  }
}
