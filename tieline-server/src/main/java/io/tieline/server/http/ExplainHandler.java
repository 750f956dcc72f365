package io.tieline.server.http;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.explain.Explainer;
import io.tieline.engine.partition.explain.Explanation;
import io.tieline.engine.partition.explain.InputList;
import io.tieline.engine.relay.LinkService;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.link.ViewSnapshot;
import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** What a view depends on, and which of those dependencies makes it stale or degraded. */
final class ExplainHandler {
  private static final long NODE_TIMEOUT_MS = 5_000;
  private static final int DEFAULT_LIMIT = 100;

  private record Finding(Explanation explanation, List<String> path) {}

  private final NodeBridge node;
  private final Explainer explainer;
  private final LinkService links;
  private final ViewHandler views;

  ExplainHandler(NodeBridge node, Explainer explainer, LinkService links, ViewHandler views) {
    this.node = node;
    this.explainer = explainer;
    this.links = links;
    this.views = views;
  }

  /** Sends this node's copy, the nodes through which it arrives, and the owner's findings. */
  Future<?> explainView(RoutingContext request) {
    Parameters.checkNames(request);
    ActorAddress address = ViewHandler.parseAddress(request, node.getMap());
    return views
        .readView(address, 0)
        .transform(ignored ->
            node.<Finding>callNode(
                NODE_TIMEOUT_MS,
                reply ->
                    explainer.explain(
                        address,
                        explanation ->
                            reply.accept(
                                new Finding(
                                    explanation, links.getPath(explanation.partitionId()))))))
        .compose(finding -> {
          if (finding.explanation().kind() == Explanation.Kind.NOT_FOUND) {
            throw ViewHandler.createNotFound(address);
          }
          ViewSnapshot copy = links.findCached(address);
          return Responses.sendObject(
              request.response(),
              json -> {
                views.writeView(json.writeObjectPropertyStart("copy"), address, copy);
                ViewJson.writeStrings(json.writeEndObject(), "path", finding.path());
                writeExplanation(json.writeName("owner"), finding.explanation());
              });
        });
  }

  private static void writeExplanation(JsonGenerator json, Explanation explanation) {
    json.writeStartObject()
        .writeStringProperty("kind", ViewJson.formatName(explanation.kind()))
        .writeStringProperty("subject", explanation.subject())
        .writeStringProperty("status", ViewJson.formatName(explanation.status()));
    ViewJson.writeOptionalNumber(json, "age_ms", explanation.ageMs());
    json.writeStringProperty("message", explanation.message()).writeArrayPropertyStart("causes");
    explanation.causes().forEach(cause -> writeExplanation(json, cause));
    json.writeEndArray().writeEndObject();
  }

  /** Returns the 404 or 503 problem for a request about {@code address} that has failed. */
  static HttpProblem createProblem(ActorAddress address, Explanation failure) {
    return failure.kind() == Explanation.Kind.NOT_FOUND
        ? ViewHandler.createNotFound(address)
        : new HttpProblem(503, "owner_unreachable", failure.message());
  }

  Future<?> listInputs(RoutingContext request) {
    ActorAddress address = ViewHandler.parseAddress(request, node.getMap());
    Parameters.checkNames(request, "limit");
    int limit =
        (int)
            Math.min(
                InputList.MAX_LIMIT, Parameters.getInteger(request, "limit", 0, DEFAULT_LIMIT));
    return node.<Future<InputList>>callNode(
            NODE_TIMEOUT_MS,
            reply ->
                explainer.listInputs(
                    address,
                    limit,
                    inputs -> reply.accept(Future.succeededFuture(inputs)),
                    failure -> reply.accept(Future.failedFuture(createProblem(address, failure)))))
        .compose(outcome -> outcome)
        .compose(list ->
            Responses.sendObject(
                request.response(),
                json -> {
                  ViewJson.writeStrings(
                      json, "inputs", list.inputs().stream().map(ActorAddress::toString).toList());
                  json.writeNumberProperty("input_count", list.inputCount());
                }));
  }
}
