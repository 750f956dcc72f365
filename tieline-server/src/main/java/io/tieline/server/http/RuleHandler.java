package io.tieline.server.http;

import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.RuleAdministration.Audit;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.server.rule.DecisionJson;
import io.tieline.server.rule.RuleJson;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;

/** Serves the statuses of the rules and their audit log. */
record RuleHandler(NodeBridge node, AdminClient admin) {
  private static final long NODE_TIMEOUT_MS = 6_000;
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 4_000;

  Future<?> listRules(RoutingContext request) {
    ClusterMap map = node.getMap();
    Parameters.checkNames(request);
    return node.<RuleList>callNode(
            NODE_TIMEOUT_MS,
            reply -> new RuleAdministration(admin, map).listRules().thenAccept(reply))
        .compose(rules ->
            request
                .response()
                .putHeader(HttpHeaders.CONTENT_TYPE, Responses.JSON)
                .end(RuleJson.formatRules(rules) + "\n"));
  }

  Future<?> listDecisions(RoutingContext request) {
    ClusterMap map = node.getMap();
    Parameters.checkNames(request, "limit");
    int limit =
        (int) Math.min(MAX_LIMIT, Parameters.getInteger(request, "limit", 1, DEFAULT_LIMIT));
    return node.<Audit>callNode(
            NODE_TIMEOUT_MS,
            reply -> new RuleAdministration(admin, map).readAudit(limit).thenAccept(reply))
        .compose(audit ->
            request
                .response()
                .putHeader(HttpHeaders.CONTENT_TYPE, Responses.JSON)
                .end(DecisionJson.formatAudit(audit) + "\n"));
  }
}
