package io.tieline.engine.relay;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.ActorIndex;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.FallbackRows;
import io.tieline.protocol.link.FallbackSource;
import io.tieline.protocol.link.RelayLayout;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, in every site, a row at most 5 s old of each view that another site owns and that is not
 * pinned. The rows are polled in pages and stay encoded, so a view that nobody reads costs no link
 * and no copy. A source has no page, but the nodes of a site share their copies of it. See
 * journal/fallback-rows.md.
 */
public final class FallbackService implements FallbackSource {
  /** Request: addresses. Reply: (position, partition id, row) for each that this node keeps. */
  private static final String FIND_METHOD = "fallback.find";

  private static final long CALL_TIMEOUT_NS = 2_000_000_000L;

  /** How long a former holder keeps its pages for its successors. */
  private static final long HANDOVER_DURATION_NS = 10_000_000_000L;

  private record Match(int position, int partitionId, FallbackRows row) {}

  private record OwnedPage(
      int partitionId, int pageIndex, int pageCount, int viewChecksum, FallbackRows rows) {}

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final PartitionHost partitions;
  private final LinkService links;

  /** Has connections of its own, so that pages delay no other control request. */
  private final ControlClient control;

  private final Map<Integer, FallbackPages> pagesByPartition = new TreeMap<>();
  private final Map<Integer, List<String>> holdersByPartition = new HashMap<>();
  private final Map<Integer, Long> handoverEndTimesNs = new TreeMap<>();
  private final Timer handoverTimer;
  private final Set<String> siteHolders = new TreeSet<>();
  private final List<OwnedPage> recentPages = new ArrayList<>();

  public FallbackService(
      EventLoop loop,
      NodeDirectory directory,
      ControlServer server,
      PartitionHost partitions,
      LinkService links) {
    this.loop = loop;
    this.directory = directory;
    this.partitions = partitions;
    this.links = links;
    control = new ControlClient(loop);
    server.register(FallbackPages.PAGE_METHOD, Role.NODE, this::handlePage);
    server.register(FIND_METHOD, Role.NODE, this::handleFind);
    FallbackSearches searches = new FallbackSearches(loop, this::locateViews);
    server.register(
        LookupCodec.LOCATE_FALLBACK_METHOD,
        Role.VIEWER,
        (request, reply) -> searches.addRequest(readViews(request), reply));
    handoverTimer = loop.createTimer(this::updateHolders);
    directory.addMapListener(this::updateHolders);
  }

  @Override
  public void fetchRows(
      int partitionId, List<ActorAddress> views, Consumer<List<FallbackRows>> callback) {
    findRows(
        FallbackPages.listHolders(directory, partitionId),
        views,
        matches ->
            callback.accept(
                matches.stream()
                    .filter(match -> match.partitionId() == partitionId)
                    .map(Match::row)
                    .toList()));
  }

  private void updateHolders() {
    Set<Integer> obsoleteIds = new TreeSet<>(pagesByPartition.keySet());
    siteHolders.clear();
    for (SiteMap site : Objects.requireNonNull(directory.getMap()).getSites()) {
      for (PartitionInfo partition : site.partitions()) {
        List<String> holders = FallbackPages.listHolders(directory, partition.id());
        siteHolders.addAll(holders);
        List<String> formerHolders =
            Objects.requireNonNullElse(holdersByPartition.put(partition.id(), holders), List.of());
        if (holders.contains(directory.getSelf().name()) && !obsoleteIds.remove(partition.id())) {
          pagesByPartition.put(
              partition.id(),
              new FallbackPages(loop, control, directory, partition.id(), formerHolders));
        }
      }
    }
    handoverEndTimesNs.keySet().retainAll(obsoleteIds);
    for (int id : obsoleteIds) {
      long endNs =
          handoverEndTimesNs.computeIfAbsent(id, _ -> loop.getNowNs() + HANDOVER_DURATION_NS);
      if (endNs <= loop.getNowNs()) {
        Objects.requireNonNull(pagesByPartition.remove(id)).close();
      } else {
        handoverTimer.scheduleBy(endNs);
      }
    }
  }

  private void handlePage(WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    int pageIndex = request.readVarInt();
    long maxAgeNs = request.readVarLong();
    long nowNs = loop.getNowNs();
    RowTable table = partitions.findOwnedTable(partitionId);
    ActorIndex index = partitions.findActorIndex(partitionId);
    FallbackPages pages = pagesByPartition.get(partitionId);
    FallbackRows page = pages == null ? null : pages.findPage(pageIndex);
    if (table != null
        && index != null
        && !partitions.withholdsState(partitionId)
        && table.tryPrepareSweep()) {
      recentPages.removeIf(
          recent -> recent.rows().getAgeNs(nowNs) > FallbackPages.MAX_REUSE_AGE_NS);
      OwnedPage owned =
          recentPages.stream()
              .filter(
                  recent -> recent.partitionId() == partitionId && recent.pageIndex() == pageIndex)
              .findFirst()
              .orElseGet(() -> encodePage(partitionId, table, index, pageIndex));
      reply.onSuccess(
          owned
              .rows()
              .write(
                  new WireWriter().writeVarLong(owned.pageCount()).writeInt(owned.viewChecksum()),
                  nowNs));
    } else if (pages != null && page != null && page.getAgeNs(nowNs) <= maxAgeNs) {
      reply.onSuccess(
          page.write(
              new WireWriter()
                  .writeVarLong(pages.getPageCount())
                  .writeInt(pages.getViewChecksum(pageIndex)),
              nowNs));
    } else {
      reply.onFailure("no newer page " + pageIndex + " of partition " + partitionId);
    }
  }

  private OwnedPage encodePage(int partitionId, RowTable table, ActorIndex index, int pageIndex) {
    List<ActorAddress> views = listViews(index);
    List<ActorAddress> pageViews =
        views.stream()
            .skip((long) pageIndex * FallbackRows.MAX_ROW_COUNT)
            .limit(FallbackRows.MAX_ROW_COUNT)
            .toList();
    int pageCount = Math.max(1, Math.ceilDiv(views.size(), FallbackRows.MAX_ROW_COUNT));
    recentPages.add(
        new OwnedPage(
            partitionId,
            pageIndex,
            pageCount,
            pageViews.stream().map(ActorAddress::id).toList().hashCode(),
            FallbackRows.encodeRows(table, pageViews, loop.getNowNs())));
    return recentPages.getLast();
  }

  private List<ActorAddress> listViews(ActorIndex index) {
    List<ActorSchema> schemas = Objects.requireNonNull(directory.getMap()).getSettings().schemas();
    List<ActorAddress> views = new ArrayList<>();
    for (int typeIndex = 0; typeIndex < schemas.size(); typeIndex++) {
      ActorSchema schema = schemas.get(typeIndex);
      if (FallbackRows.coversType(schema)) {
        index.forEachId(typeIndex, id -> views.add(new ActorAddress(schema.name(), id)));
      }
    }
    return views;
  }

  private void handleFind(WireReader request, ControlCallback reply) {
    List<ActorAddress> views = readViews(request);
    SiteMap site = findOwnSite();
    WireWriter output = new WireWriter();
    for (int index = 0; index < views.size(); index++) {
      int position = index;
      forEachRow(
          site,
          views.get(index),
          (row, partitionId) ->
              row.write(output.writeVarLong(position).writeVarLong(partitionId), loop.getNowNs()));
    }
    reply.onSuccess(output);
  }

  /** Passes this node's rows of {@code view} from other sites, each with its partition id. */
  private void forEachRow(
      @Nullable SiteMap site, ActorAddress view, ObjIntConsumer<FallbackRows> consumer) {
    if (site != null && isSource(view)) {
      links.forEachCopy(
          view,
          (row, partitionId) -> {
            if (!NodeRoutes.isHomeSite(site, partitionId)) {
              consumer.accept(row, partitionId);
            }
          });
      return;
    }
    pagesByPartition.forEach((partitionId, pages) -> {
      FallbackRows row = pages.findRow(view);
      if (row != null) {
        consumer.accept(row, partitionId);
      }
    });
  }

  private void locateViews(List<ActorAddress> views, Directory.LocationListener listener) {
    findRows(
        siteHolders,
        views,
        matches ->
            matches.forEach(match ->
                listener.onLocation(
                    match.position(), Directory.createLocation(match.partitionId(), 0))));
  }

  /** Calls {@code callback} for each node of {@link #listSearchedNodes} that answers. */
  private void findRows(
      Collection<String> holders, List<ActorAddress> views, Consumer<List<Match>> callback) {
    long requestTimeNs = loop.getNowNs();
    int viewCount = views.size();
    WireWriter body = new WireWriter().writeList(views, MapCodec::writeAddress);
    Consumer<WireReader> replyHandler =
        reply -> {
          List<Match> matches = new ArrayList<>();
          while (reply.hasRemaining()) {
            matches.add(
                new Match(
                    reply.readIndex(viewCount),
                    reply.readVarInt(),
                    FallbackRows.read(reply, requestTimeNs)));
          }
          callback.accept(matches);
        };
    for (String holder : listSearchedNodes(holders, views)) {
      Endpoint endpoint = directory.findEndpoint(holder);
      if (endpoint != null) {
        control.call(
            endpoint,
            FIND_METHOD,
            body,
            CALL_TIMEOUT_NS,
            ControlCallback.of(replyHandler, message -> {}));
      }
    }
  }

  /**
   * A source's copy may be on any node, if its relay has restarted. In a large site only {@code
   * holders} are asked, which limits a node's peers.
   */
  private Collection<String> listSearchedNodes(
      Collection<String> holders, List<ActorAddress> views) {
    SiteMap site = findOwnSite();
    if (site == null
        || holders.isEmpty()
        || RelayLayout.isLarge(site)
        || views.stream().noneMatch(this::isSource)) {
      return holders;
    }
    return site.nodes().stream().map(NodeInfo::name).toList();
  }

  private @Nullable SiteMap findOwnSite() {
    ClusterMap map = directory.getMap();
    return map == null ? null : new NodeRoutes(directory.getSelf()).findOwnSite(map);
  }

  private boolean isSource(ActorAddress address) {
    ClusterSettings settings = Objects.requireNonNull(directory.getMap()).getSettings();
    int typeIndex = settings.findTypeIndex(address.type());
    return typeIndex >= 0 && settings.schemas().get(typeIndex).isSource();
  }

  private static List<ActorAddress> readViews(WireReader request) {
    List<ActorAddress> views = new ArrayList<>();
    for (int count = request.readIndex(FallbackRows.MAX_ROW_COUNT + 1); count > 0; count--) {
      views.add(new ActorAddress(LookupCodec.readId(request), LookupCodec.readId(request)));
    }
    return views;
  }
}
