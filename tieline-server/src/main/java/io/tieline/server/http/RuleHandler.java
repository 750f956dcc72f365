package io.tieline.server.http;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.RuleAdministration.Audit;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.RuleFilter;
import io.tieline.engine.rule.RuleFilter.Selection;
import io.tieline.engine.rule.book.DecisionFilter;
import io.tieline.engine.rule.book.RuleKey;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.server.rule.DecisionJson;
import io.tieline.server.rule.RuleJson;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Serves the statuses of the rules and their audit log. */
record RuleHandler(NodeBridge node, AdminClient admin) {
  private static final long NODE_TIMEOUT_MS = 6_000;
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 4_000;

  private static final int MAX_RULE_LIMIT = 10_000;

  Future<?> listRules(RoutingContext request) {
    ClusterMap map = node.getMap();
    Parameters.checkNames(request, "rule", "view", "state", "limit", "cursor");
    RuleFilter filter =
        new RuleFilter(
            Parameters.getText(request, "rule"),
            parseView(request),
            parseSelection(request),
            parseCursor(request, RuleKey::read));
    int limit =
        (int) Math.min(MAX_RULE_LIMIT, Parameters.getInteger(request, "limit", 1, MAX_RULE_LIMIT));
    return node.<RuleList>callNode(
            NODE_TIMEOUT_MS,
            reply -> new RuleAdministration(admin, map).listRules(filter, limit).thenAccept(reply))
        .compose(rules ->
            sendPage(
                request,
                () -> RuleJson.formatRules(rules),
                rules.nextKey() == null ? null : rules.nextKey().write(new WireWriter())));
  }

  Future<?> listDecisions(RoutingContext request) {
    ClusterMap map = node.getMap();
    Parameters.checkNames(request, "rule", "view", "from_unix_ms", "limit", "cursor");
    DecisionFilter filter =
        new DecisionFilter(
            Parameters.getText(request, "rule"),
            parseView(request),
            Parameters.getInteger(request, "from_unix_ms", 0, 0),
            parseCursor(request, DecisionFilter.Position::read),
            (int) Math.min(MAX_LIMIT, Parameters.getInteger(request, "limit", 1, DEFAULT_LIMIT)));
    return node.<Audit>callNode(
            NODE_TIMEOUT_MS,
            reply -> new RuleAdministration(admin, map).readAudit(filter).thenAccept(reply))
        .compose(audit ->
            sendPage(
                request,
                () -> DecisionJson.formatAudit(audit),
                audit.truncated()
                    ? DecisionFilter.Position.of(audit.decisions().getLast())
                        .write(new WireWriter())
                    : null));
  }

  /** A page can have megabytes, so a worker thread formats it. */
  private static Future<?> sendPage(
      RoutingContext request, Supplier<ObjectNode> page, @Nullable WireWriter cursor) {
    String text =
        cursor == null
            ? null
            : Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.toByteArray());
    return request
        .vertx()
        .executeBlocking(() -> page.get().put("next_cursor", text) + "\n", false)
        .compose(body ->
            request.response().putHeader(HttpHeaders.CONTENT_TYPE, Responses.JSON).end(body));
  }

  private static <T> @Nullable T parseCursor(
      RoutingContext request, Function<WireReader, T> decoder) {
    String text = Parameters.getText(request, "cursor");
    try {
      return text.isEmpty()
          ? null
          : decoder.apply(new WireReader(Base64.getUrlDecoder().decode(text)));
    } catch (IllegalArgumentException | MalformedDataException exception) {
      throw HttpProblem.createInvalidParameter("cursor must be the next_cursor of an earlier page");
    }
  }

  private static @Nullable ActorAddress parseView(RoutingContext request) {
    String text = Parameters.getText(request, "view");
    try {
      return text.isEmpty() ? null : ActorAddress.parse(text);
    } catch (IllegalArgumentException exception) {
      throw HttpProblem.createInvalidParameter(String.valueOf(exception.getMessage()));
    }
  }

  private static @Nullable Selection parseSelection(RoutingContext request) {
    String text = Parameters.getText(request, "state");
    List<String> names = Stream.of(Selection.values()).map(ViewJson::formatName).toList();
    if (!text.isEmpty() && !names.contains(text)) {
      throw HttpProblem.createInvalidParameter("state must be one of " + names);
    }
    return text.isEmpty() ? null : Selection.values()[names.indexOf(text)];
  }
}
