package io.tieline.server.http;

import static io.tieline.server.http.Route.createGet;

import io.tieline.engine.node.Node;
import io.tieline.engine.partition.explain.Explainer;
import io.tieline.engine.partition.explain.FeedAdministration;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.server.http.Route.Access;
import io.tieline.server.metrics.ServerMetrics;
import io.tieline.server.site.SiteLinkProbe;
import io.tieline.server.websocket.LinkSocketHandler;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.util.List;

/** The table of operations, and the handlers of those that report the node's own state. */
final class Routes {
  private static final long NODE_TIMEOUT_MS = 1_400;

  /** A restart is the usual answer to a failed liveness check, so only a long stall counts. */
  private static final long LIVENESS_TIMEOUT_MS = 10_000;

  private final NodeInfo self;
  private final Node node;
  private final NodeBridge bridge;
  private final ServerMetrics metrics;
  private final IngestHandler ingest;

  Routes(NodeInfo self, Node node, NodeBridge bridge, ServerMetrics metrics) {
    this.self = self;
    this.node = node;
    this.bridge = bridge;
    this.metrics = metrics;
    ingest = new IngestHandler(bridge, node.getIngestRouter(), metrics);
  }

  /** Call this after the warm-up, which can take seconds on a busy machine. */
  void onListening() {
    ingest.onListening();
  }

  /** Returns the routes; the first whose path matches a request gets it. */
  List<Route> createRoutes(RequestGuard guard, ArrivalEstimator arrivals) {
    PagePacer pacer = new PagePacer(bridge, node.getControlClient());
    bridge.getLoop().execute(() -> pacer.registerControlMethod(node.getControlServer()));
    ViewHandler views =
        new ViewHandler(
            bridge,
            node.getDirectory(),
            node.getLinkService(),
            new ParentCache(bridge, node.getParentService()),
            pacer);
    QueryHandler queries =
        new QueryHandler(bridge, node.getQueryService(), node.getPartitionHost());
    LinkUpgrade links =
        new LinkUpgrade(
            guard,
            new LinkSocketHandler(
                bridge.getLoop(),
                node.getLinkService(),
                node.getDirectory(),
                bridge.getLoop().getHeapBudget()));
    ExplainHandler explain =
        new ExplainHandler(
            bridge,
            new Explainer(bridge.getLoop(), node.getDirectory(), node.getControlClient()),
            node.getLinkService(),
            views);
    RuleHandler rules =
        new RuleHandler(bridge, new AdminClient(bridge.getLoop(), node.getControlClient(), 0));
    RuleActionHandler actions =
        new RuleActionHandler(
            bridge,
            new AdminClient(
                bridge.getLoop(), node.getControlClient(), RuleActionHandler.RETRY_TIMEOUT_NS),
            guard,
            ingest.getBodyReader(),
            arrivals);
    SiteLinkProbe probe =
        new SiteLinkProbe(
            bridge.getLoop(), self.site(), node.getDirectory(), node.getControlClient());
    bridge.getLoop().execute(() -> probe.registerControlMethod(node.getControlServer()));
    FeedHandler feeds = new FeedHandler(bridge, new FeedAdministration(node.getControlClient()));
    TimelineHandler timeline = new TimelineHandler(bridge, node.getTimelineService());
    ResourceHandler resources = new ResourceHandler();
    return List.of(
        createGet("/v1/views/{type}/{id}", Access.VIEWER, views::getView),
        createGet("/v1/views/{type}", Access.VIEWER, views::listViews),
        createGet(
            "/v1/readings/{type}/{id}",
            Access.VIEWER,
            new ReadingHandler(bridge, node.getReadingService())::listReadings),
        createGet("/v1/explain/{type}/{id}", Access.VIEWER, explain::explainView),
        createGet("/v1/inputs/{type}/{id}", Access.VIEWER, explain::listInputs),
        createGet("/v1/queries/{id}", Access.VIEWER, queries::runQuery),
        createGet("/v1/events", Access.VIEWER, timeline::listEvents),
        createGet("/v1/history/{type}/{id}", Access.VIEWER, timeline::listSamples),
        createGet("/v1/reports/reliability", Access.VIEWER, timeline::getReliability),
        createGet("/v1/rules", Access.VIEWER, rules::listRules),
        new Route(HttpMethod.POST, "/v1/rules/inhibit", Access.DISPATCHER, actions::takeAction),
        new Route(HttpMethod.POST, "/v1/rules/release", Access.DISPATCHER, actions::takeAction),
        new Route(HttpMethod.POST, "/v1/rules/confirm", Access.DISPATCHER, actions::takeAction),
        new Route(
            HttpMethod.POST, "/v1/rules/{name}/inhibit", Access.DISPATCHER, actions::takeAction),
        new Route(
            HttpMethod.POST, "/v1/rules/{name}/release", Access.DISPATCHER, actions::takeAction),
        new Route(HttpMethod.POST, "/v1/rules/{name}/shed", Access.DISPATCHER, actions::takeAction),
        new Route(
            HttpMethod.POST, "/v1/rules/{name}/restore", Access.DISPATCHER, actions::takeAction),
        createGet("/v1/decisions", Access.VIEWER, rules::listDecisions),
        createGet("/v1/feeds", Access.VIEWER, feeds::listFeeds),
        new Route(HttpMethod.DELETE, "/v1/feeds/{id}", Access.ADMIN, feeds::retireFeed),
        createGet(
            "/v1/metrics/views",
            Access.VIEWER,
            new ViewMetricsHandler(bridge, node.getLinkService(), views)::getViewMetrics),
        createGet("/v1/sites", Access.VIEWER, new SiteHandler(bridge, probe)::listSites),
        createGet("/v1/links", Access.VIEWER, links::openSocket),
        createGet("/v1/cluster", Access.ANY_TOKEN, this::getCluster),
        createGet(
            "/v1/openapi.yaml",
            Access.PUBLIC,
            request -> resources.sendResource(request, "io/tieline/server/openapi.yaml")),
        new Route(HttpMethod.POST, HttpApi.INGEST_PATH, Access.INGEST, ingest::postEvents),
        createGet("/healthz", Access.PUBLIC, this::getLiveness),
        createGet("/readyz", Access.PUBLIC, this::getReadiness),
        createGet("/metrics", Access.VIEWER, this::getMetrics),
        createGet(
            "/", Access.PUBLIC, request -> resources.sendResource(request, "console/index.html")),
        createGet("/{file}", Access.PUBLIC, resources::sendConsoleFile));
  }

  private Future<?> getCluster(RoutingContext request) {
    Parameters.checkNames(request);
    return Responses.sendObject(
        request.response(),
        json ->
            ClusterJson.writeMembers(
                json.writeStringProperty("role", ViewJson.formatName(RequestGuard.getRole(request)))
                    .writeNumberProperty("now_unix_ms", System.currentTimeMillis()),
                self,
                bridge.findMap(),
                node.getRecoveryService().getPublishedWaits()));
  }

  private Future<?> getLiveness(RoutingContext request) {
    return bridge
        .<String>callNode(LIVENESS_TIMEOUT_MS, reply -> reply.accept("alive"))
        .compose(status -> sendStatus(request, status));
  }

  private Future<?> getReadiness(RoutingContext request) {
    return bridge
        .<String>callNode(NODE_TIMEOUT_MS, reply -> reply.accept(node.getReadinessProblem()))
        .compose(problem ->
            problem.isEmpty()
                ? sendStatus(request, "ready")
                : Future.failedFuture(new HttpProblem(503, "not_ready", problem)));
  }

  private static Future<Void> sendStatus(RoutingContext request, String status) {
    return Responses.sendObject(
        request.response(), json -> json.writeStringProperty("status", status));
  }

  private Future<?> getMetrics(RoutingContext request) {
    return bridge
        .<Boolean>callNode(
            NODE_TIMEOUT_MS,
            reply -> {
              metrics.sampleNode();
              reply.accept(true);
            })
        .compose(sampled -> request.vertx().executeBlocking(metrics::formatMetrics, false))
        .compose(text ->
            request
                .response()
                .putHeader(HttpHeaders.CONTENT_TYPE, Responses.PROMETHEUS_TEXT)
                .end(text));
  }
}
