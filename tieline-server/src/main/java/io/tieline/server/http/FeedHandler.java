package io.tieline.server.http;

import io.tieline.csv.CsvException;
import io.tieline.engine.partition.explain.FeedAdministration;
import io.tieline.engine.partition.explain.FeedAdministration.Report;
import io.tieline.engine.partition.explain.FeedSummary;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.ingest.FeedToken;
import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;

/** Lists and retires feeds, in the partitions that this node reaches. */
final class FeedHandler {
  private static final long NODE_TIMEOUT_MS = 5_000;

  private final NodeBridge node;
  private final FeedAdministration administration;

  FeedHandler(NodeBridge node, FeedAdministration administration) {
    this.node = node;
    this.administration = administration;
  }

  Future<?> listFeeds(RoutingContext request) {
    Parameters.checkNames(request);
    ClusterMap map = node.getMap();
    return node.<Report>callNode(NODE_TIMEOUT_MS, reply -> administration.listFeeds(map, reply))
        .compose(report -> sendReport(request, report));
  }

  Future<?> retireFeed(RoutingContext request) {
    Parameters.checkNames(request);
    ClusterMap map = node.getMap();
    String name = Parameters.getPathSuffix(request, 2);
    try {
      FeedToken.checkFeedName(name);
    } catch (IllegalArgumentException exception) {
      throw HttpProblem.createInvalidParameter(String.valueOf(exception.getMessage()));
    }
    return node.<Report>callNode(
            NODE_TIMEOUT_MS, reply -> administration.retireFeed(map, name, reply))
        .compose(report -> {
          if (report.feeds().isEmpty() && report.unreachableSites().isEmpty()) {
            throw new HttpProblem(
                404, "not_found", "there is no feed " + CsvException.quoteText(name));
          }
          return sendReport(request, report);
        });
  }

  private static Future<Void> sendReport(RoutingContext request, Report report) {
    return Responses.sendObject(
        request.response(),
        json -> {
          json.writeArrayPropertyStart("feeds");
          for (FeedSummary feed : report.feeds()) {
            json.writeStartObject()
                .writeStringProperty("name", feed.name())
                .writeStringProperty("state", ViewJson.formatName(feed.state()));
            ViewJson.writeOptionalNumber(json, "age_ms", feed.ageMs());
            json.writeBooleanProperty("age_is_estimated", feed.estimated())
                .writeNumberProperty("source_count", feed.sourceCount())
                .writeNumberProperty("unreachable_source_count", feed.unreachableCount())
                .writeNumberProperty("instance_count", feed.instanceStates().size())
                .writeNumberProperty("lost_instance_count", feed.countLostInstances())
                .writeEndObject();
          }
          ViewJson.writeStrings(
              json.writeEndArray(), "unreachable_sites", report.unreachableSites());
        });
  }
}
