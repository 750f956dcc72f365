package io.tieline.server.http;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.csv.CsvException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSource;
import io.tieline.protocol.link.ViewSource.ReadResult;
import io.tieline.server.metrics.ViewMetrics;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;

/** Exports the pinned views to Prometheus. The map names them, so a cut omits none. */
final class ViewMetricsHandler {
  /** This many reads form one task of the node's event loop. */
  private static final int VIEWS_PER_TASK = 100;

  private final NodeBridge node;
  private final ViewSource views;
  private final ViewHandler reader;

  ViewMetricsHandler(NodeBridge node, ViewSource views, ViewHandler reader) {
    this.node = node;
    this.views = views;
    this.reader = reader;
  }

  Future<?> getViewMetrics(RoutingContext request) {
    Parameters.checkNames(request, "type");
    ClusterMap map = node.getMap();
    List<String> types = parseTypes(map, Parameters.getText(request, "type"));
    List<ActorAddress> addresses =
        map.getSites().stream()
            .flatMap(site -> site.pinnedViews().stream())
            .map(PinnedView::address)
            .filter(address -> types.contains(address.type()))
            .distinct()
            .toList();
    List<Future<ReadResult[]>> reads =
        addresses.stream()
            .gather(Gatherers.windowFixed(VIEWS_PER_TASK))
            .map(reader::readViews)
            .toList();
    return Future.all(reads)
        .compose(done -> {
          List<ReadResult> results = new ArrayList<>();
          reads.forEach(read -> results.addAll(Arrays.asList(read.result())));
          return request.vertx().executeBlocking(() -> formatViews(addresses, results), false);
        })
        .compose(text ->
            request
                .response()
                .putHeader(HttpHeaders.CONTENT_TYPE, Responses.PROMETHEUS_TEXT)
                .end(Buffer.buffer(text)));
  }

  private static List<String> parseTypes(ClusterMap map, String text) {
    List<String> pinnedTypes =
        map.getSettings().schemas().stream()
            .filter(ActorSchema::pinned)
            .map(ActorSchema::name)
            .toList();
    List<String> types = text.isEmpty() ? pinnedTypes : List.of(text.split(",", -1));
    if (!pinnedTypes.containsAll(types)) {
      throw HttpProblem.createInvalidParameter(
          "type must list some of "
              + String.join(", ", pinnedTypes)
              + ", got "
              + CsvException.quoteText(text));
    }
    return types;
  }

  /** Takes each copy again, because one that arrived early has aged while others were awaited. */
  private byte[] formatViews(List<ActorAddress> addresses, List<ReadResult> results)
      throws IOException {
    ViewMetrics metrics = new ViewMetrics();
    for (int index = 0; index < addresses.size(); index++) {
      if (!results.get(index).notFound()) {
        ViewSnapshot newest = views.findCached(addresses.get(index));
        ViewSnapshot snapshot = newest == null ? results.get(index).snapshot() : newest;
        metrics.addView(addresses.get(index), snapshot, ViewHandler.computeFreshness(snapshot));
      }
    }
    return metrics.formatText();
  }
}
