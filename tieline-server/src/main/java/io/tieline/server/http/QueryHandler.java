package io.tieline.server.http;

import io.tieline.api.ActorAddress;
import io.tieline.api.Query;
import io.tieline.api.ViewType;
import io.tieline.csv.CsvException;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.query.Match;
import io.tieline.engine.query.Match.Rank;
import io.tieline.engine.query.QueryPage;
import io.tieline.engine.query.QueryRequest;
import io.tieline.engine.query.QueryService;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.cluster.ClusterMap;
import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;

/** Serves pages of the application's queries, from the partitions that this node reaches. */
record QueryHandler(NodeBridge node, QueryService service, PartitionHost partitions) {
  private static final long NODE_TIMEOUT_MS = 5_000;
  private static final int DEFAULT_LIMIT = 100;

  Future<?> runQuery(RoutingContext request) {
    ClusterMap map = node.getMap();
    Query query = findQuery(map, Parameters.getPathSuffix(request, 2));
    Parameters.checkNames(request, "view", "search", "limit", "cursor");
    long limit = Parameters.getInteger(request, "limit", 1, DEFAULT_LIMIT);
    QueryRequest pageRequest =
        new QueryRequest(
            query.name(),
            query.listColumnNames(),
            getSearchText(request),
            decodeRank(Parameters.getText(request, "cursor")),
            (int) Math.min(QueryRequest.MAX_LIMIT, limit));
    String view = Parameters.getText(request, "view");
    Future<QueryPage> result =
        view.isEmpty()
            ? node.callNode(
                NODE_TIMEOUT_MS, reply -> service.queryCluster(map, pageRequest).thenAccept(reply))
            : queryView(map, pageRequest, ViewHandler.parseAddress(view, map));
    return result.compose(page ->
        Responses.sendObject(
            request.response(), json -> writePage(json, map, query.columns(), page)));
  }

  private Future<QueryPage> queryView(ClusterMap map, QueryRequest request, ActorAddress view) {
    return node.<Future<QueryPage>>callNode(
            NODE_TIMEOUT_MS,
            reply ->
                service.queryView(
                    map,
                    request,
                    view,
                    page -> reply.accept(Future.succeededFuture(page)),
                    failure ->
                        reply.accept(
                            Future.failedFuture(ExplainHandler.createProblem(view, failure)))))
        .compose(outcome -> outcome);
  }

  private Query findQuery(ClusterMap map, String name) {
    List<Query> queries =
        partitions
            .getApplication()
            .createTypes(partitions.selectAcceptedSettings(map.getSettings()))
            .stream()
            .flatMap(
                type -> type instanceof ViewType view ? view.getQueries().stream() : Stream.of())
            .toList();
    return queries.stream()
        .filter(query -> query.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new HttpProblem(
                404,
                "unknown_query",
                "there is no query "
                    + CsvException.quoteText(name)
                    + "; the application has "
                    + queries.stream().map(Query::name).toList()));
  }

  private static String getSearchText(RoutingContext request) {
    String search = Parameters.getText(request, "search");
    if (search.length() > ActorAddress.MAX_ID_BYTES) {
      throw HttpProblem.createInvalidParameter(
          "search has "
              + search.length()
              + " characters; the limit is "
              + ActorAddress.MAX_ID_BYTES);
    }
    return search;
  }

  private static Rank decodeRank(String cursor) {
    if (cursor.isEmpty()) {
      return Rank.START;
    }
    String position = Cursors.decodePosition(cursor);
    int separatorIndex = position.indexOf(':');
    try {
      return new Rank(
          Long.parseLong(position.substring(0, Math.max(0, separatorIndex))),
          position.substring(separatorIndex + 1));
    } catch (NumberFormatException exception) {
      throw Cursors.createInvalidCursor(cursor);
    }
  }

  private static void writePage(
      JsonGenerator json, ClusterMap map, List<Query.Column> columns, QueryPage page) {
    json.writeArrayPropertyStart("matches");
    for (Match match : page.listMatches()) {
      json.writeStartObject()
          .writeStringProperty("view", match.formatAddress())
          .writeStringProperty("site", map.getHomeSite(match.partitionId()).name())
          .writeStringProperty("parent", match.parent().isEmpty() ? null : match.parent())
          .writeStringProperty("lost_feed", match.lostFeed().isEmpty() ? null : match.lostFeed());
      ViewJson.writeField(json, "since_unix_ms", match.sinceUnixMs());
      json.writeObjectPropertyStart("value");
      for (int index = 0; index < columns.size(); index++) {
        Query.Column column = columns.get(index);
        if (column.isBoolean()) {
          json.writeBooleanProperty(column.name(), match.values().get(index) != 0);
        } else {
          ViewJson.writeField(json, column.name(), match.values().get(index));
        }
      }
      json.writeEndObject().writeEndObject();
    }
    Rank next = page.findNextCursor();
    json.writeEndArray()
        .writeNumberProperty("total_count", page.getTotalCount())
        .writeStringProperty(
            "next_cursor",
            next == null ? null : Cursors.encodePosition(next.severity() + ":" + next.id()))
        .writeBooleanProperty("topology_changing", page.isTopologyChanging());
    ViewJson.writeStrings(json, "unreachable_sites", page.listUnreachableSites(map));
  }
}
