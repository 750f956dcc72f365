package io.tieline.server.http;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.csv.CsvException;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSource;
import io.tieline.protocol.link.ViewSource.ReadResult;
import io.tieline.transport.NettyLoop;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Reads and lists views. Status and age are computed while the response is written, so no wait
 * makes them too young.
 */
final class ViewHandler {
  private static final long NODE_TIMEOUT_MS = 1_400;
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 1_000;

  private final NodeBridge node;
  private final Directory directory;
  private final ViewSource views;
  private final ParentCache parents;
  private final PagePacer pacer;

  ViewHandler(
      NodeBridge node,
      Directory directory,
      ViewSource views,
      ParentCache parents,
      PagePacer pacer) {
    this.node = node;
    this.directory = directory;
    this.views = views;
    this.parents = parents;
    this.pacer = pacer;
  }

  /**
   * Returns the address in a path of the form {@code /v1/resource/type/id}, or throws a 404
   * problem.
   */
  static ActorAddress parseAddress(RoutingContext request, ClusterMap map) {
    return parseAddress(Parameters.getPathSuffix(request, 2), map);
  }

  /** Parses {@code type/id}, or throws a 404 problem. */
  static ActorAddress parseAddress(String text, ClusterMap map) {
    String[] parts = text.split("/", 2);
    getTypeIndex(map, parts[0]);
    ActorAddress address = new ActorAddress(parts[0], parts.length == 2 ? parts[1] : "");
    // An application may derive an id from two of the user's, such as a region's and a site's.
    if (address.id().isEmpty() || address.id().length() > 2 * ActorAddress.MAX_ID_BYTES + 1) {
      throw createNotFound(address);
    }
    return address;
  }

  /** Returns the freshness of a read at this moment. */
  static Freshness computeFreshness(@Nullable ViewSnapshot snapshot) {
    return snapshot == null
        ? Freshness.NO_COPY
        : snapshot.getFreshness(NettyLoop.readClockNs(), System.currentTimeMillis());
  }

  static HttpProblem createNotFound(ActorAddress address) {
    return new HttpProblem(
        404,
        "unknown_view",
        "there is no " + address.type() + " with the id " + CsvException.quoteText(address.id()));
  }

  private static int getTypeIndex(ClusterMap map, String type) {
    int typeIndex = map.getSettings().findTypeIndex(type);
    if (typeIndex < 0) {
      throw new HttpProblem(
          404,
          "unknown_type",
          "there is no type "
              + CsvException.quoteText(type)
              + "; the types are "
              + String.join(
                  ", ", map.getSettings().schemas().stream().map(ActorSchema::name).toList()));
    }
    return typeIndex;
  }

  Future<?> getView(RoutingContext request) {
    ActorAddress address = parseAddress(request, node.getMap());
    Parameters.checkNames(request, "min_version");
    long minVersion = Parameters.getInteger(request, "min_version", 0, 0);
    return readView(address, minVersion).compose(snapshot -> sendView(request, address, snapshot));
  }

  private Future<Void> sendView(RoutingContext request, ActorAddress address, ViewSnapshot copy) {
    Future<Optional<List<ActorAddress>>> lookup = parents.findParents(address);
    boolean waits = !lookup.isComplete();
    return lookup.compose(addresses ->
        Responses.sendObject(
            request.response(),
            json -> {
              // The proof of the copy has aged during a wait.
              ViewSnapshot newest = waits ? views.findCached(address) : null;
              writeView(json, address, newest == null ? copy : newest);
              addresses.ifPresentOrElse(
                  known ->
                      ViewJson.writeStrings(
                          json, "parents", known.stream().map(ActorAddress::toString).toList()),
                  () -> json.writeNullProperty("parents"));
            }));
  }

  /** Completes with a copy, or with a 404 or 503 problem. */
  Future<ViewSnapshot> readView(ActorAddress address, long minVersion) {
    ViewSnapshot cached = views.findCached(address);
    if (cached != null && cached.getVersion() >= minVersion) {
      return Future.succeededFuture(cached);
    }
    return node.<ReadResult>callNode(
            NODE_TIMEOUT_MS, reply -> views.read(address, minVersion, reply))
        .map(result -> {
          ViewSnapshot snapshot = result.snapshot();
          if (snapshot != null) {
            return snapshot;
          }
          if (result.notFound()) {
            throw createNotFound(address);
          }
          throw minVersion > 0
              ? new HttpProblem(
                  503,
                  "version_unavailable",
                  "no copy of "
                      + address
                      + " at version "
                      + minVersion
                      + " or higher arrived within 1 s")
              : new HttpProblem(
                  503,
                  "owner_unreachable",
                  "this node has no copy of "
                      + address
                      + ", and a site that may own it did not answer");
        });
  }

  Future<?> listViews(RoutingContext request) {
    ClusterMap map = node.getMap();
    String type = Parameters.getPathSuffix(request, 2);
    Parameters.checkNames(request, "limit", "cursor");
    int limit =
        (int) Math.min(MAX_LIMIT, Parameters.getInteger(request, "limit", 1, DEFAULT_LIMIT));
    return listIds(
            request.vertx(),
            map,
            getTypeIndex(map, type),
            Cursors.decodePosition(Parameters.getText(request, "cursor")),
            limit + 1)
        .compose(ids -> {
          List<ActorAddress> addresses =
              ids.stream().limit(limit).map(id -> new ActorAddress(type, id)).toList();
          String nextCursor =
              ids.size() > limit ? Cursors.encodePosition(addresses.getLast().id()) : null;
          return readViews(addresses)
              .compose(results ->
                  Responses.sendObject(
                      request.response(),
                      json -> {
                        json.writeArrayPropertyStart("views");
                        for (int index = 0; index < results.length; index++) {
                          if (!results[index].notFound()) {
                            writeView(
                                json.writeStartObject(),
                                addresses.get(index),
                                results[index].snapshot());
                            json.writeEndObject();
                          }
                        }
                        json.writeEndArray().writeStringProperty("next_cursor", nextCursor);
                      }));
        });
  }

  /** The map names every pinned view, so those can be listed while sites are cut off. */
  private Future<List<String>> listIds(
      Vertx vertx, ClusterMap map, int typeIndex, String afterId, int limit) {
    ActorSchema schema = map.getSettings().schemas().get(typeIndex);
    if (schema.pinned()) {
      return Future.succeededFuture(
          map.getSites().stream()
              .flatMap(site -> site.pinnedViews().stream())
              .map(PinnedView::address)
              .filter(address ->
                  address.type().equals(schema.name()) && address.id().compareTo(afterId) > 0)
              .map(ActorAddress::id)
              .sorted()
              .distinct()
              .limit(limit)
              .toList());
    }
    return pacer
        .waitForStart(vertx, limit)
        .compose(started ->
            node.<Optional<List<String>>>callNode(
                2 * NODE_TIMEOUT_MS,
                reply ->
                    directory.listIds(
                        typeIndex, afterId, limit, ids -> reply.accept(Optional.ofNullable(ids)))))
        .map(ids ->
            ids.orElseThrow(() ->
                new HttpProblem(
                    503,
                    "owner_unreachable",
                    "a site did not answer or its topology is changing, so a list of type "
                        + schema.name()
                        + " would be incomplete")));
  }

  /** Completes with one result for each of {@code addresses}, or with a 503 problem. */
  Future<ReadResult[]> readViews(List<ActorAddress> addresses) {
    return node.callNode(NODE_TIMEOUT_MS, reply -> readAll(addresses, reply));
  }

  private void readAll(List<ActorAddress> addresses, Consumer<ReadResult[]> reply) {
    ReadResult[] results = new ReadResult[addresses.size()];
    int[] pendingCount = {results.length};
    // A source changes with each event, so the links of past pages would carry much of the load.
    ClusterSettings settings = node.getMap().getSettings();
    List<ActorAddress> openedSources =
        addresses.stream()
            .filter(address ->
                settings.schemas().get(settings.findTypeIndex(address.type())).isSource())
            .filter(address -> views.findCached(address) == null)
            .toList();
    if (results.length == 0) {
      reply.accept(results);
    }
    for (int index = 0; index < results.length; index++) {
      int resultIndex = index;
      views.read(
          addresses.get(index),
          0,
          result -> {
            results[resultIndex] = result;
            if (--pendingCount[0] == 0) {
              // A copy that arrived early has aged while the others were awaited.
              for (int refreshed = 0; refreshed < results.length; refreshed++) {
                ViewSnapshot newest = views.findCached(addresses.get(refreshed));
                if (newest != null) {
                  results[refreshed] = new ReadResult(newest, false);
                }
              }
              reply.accept(results);
              node.getLoop().execute(() -> openedSources.forEach(views::releaseRead));
            }
          });
    }
  }

  void writeView(JsonGenerator json, ActorAddress address, @Nullable ViewSnapshot snapshot) {
    PinnedView pinned = node.getMap().findPinnedView(address);
    ViewJson.writeMembers(
        json,
        address,
        snapshot,
        computeFreshness(snapshot),
        pinned == null ? Map.of() : pinned.attributes());
  }
}
