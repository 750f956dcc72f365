package io.tieline.engine.relay;

import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.FallbackRows;
import io.tieline.protocol.link.RelayLayout;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FallbackRows} that this node keeps of one partition in another site, in pages that are
 * renewed independently. The site's other holder is asked before the owner. The first holder's
 * pages fall due earlier, so a page crosses between the sites once, and a restarted holder recovers
 * its pages during a cut.
 */
final class FallbackPages {
  /**
   * Request: partition id, page index, the highest useful age. Reply: page count, a checksum of the
   * page's addresses, rows.
   */
  static final String PAGE_METHOD = "fallback.page";

  /** How long an owner answers with a page that it has encoded before. */
  static final long MAX_REUSE_AGE_NS = 100_000_000L;

  private static final long FIRST_HOLDER_AGE_NS = 3_500_000_000L;

  /** The golden section of the period, whose multiples spread evenly over it. */
  private static final long PHASE_STEP_NS = FIRST_HOLDER_AGE_NS / 1000 * 618;

  private static final long SECOND_HOLDER_AGE_NS = 4_000_000_000L;

  /** A page this old has missed its limit, as in a cut, and no longer hurries. */
  private static final long OVERDUE_AGE_NS = 6_000_000_000L;

  /** A page that no partition has, whose reply shows cheaply that the owner is reachable. */
  private static final int EMPTY_PAGE_INDEX = Integer.MAX_VALUE;

  private static final long MIN_AGE_GAIN_NS = 1_000_000_000L;
  private static final long RETRY_DELAY_NS = 500_000_000L;
  private static final long HOLDER_TIMEOUT_NS = 200_000_000L;
  private static final long CALL_TIMEOUT_NS = 3_000_000_000L;

  private final EventLoop loop;
  private final ControlClient control;
  private final NodeDirectory directory;
  private final int partitionId;

  /** They are asked for a page that this node has never had, since the owner may be cut off. */
  private final List<String> formerHolders;

  private final List<Page> pages = new ArrayList<>();
  private int ownerPageCount = 1;

  FallbackPages(
      EventLoop loop,
      ControlClient control,
      NodeDirectory directory,
      int partitionId,
      List<String> formerHolders) {
    this.formerHolders = formerHolders;
    this.loop = loop;
    this.control = control;
    this.directory = directory;
    this.partitionId = partitionId;
    setPageCount(1);
  }

  /** Returns the nodes that keep a partition's rows for this node's site; none in its home site. */
  static List<String> listHolders(NodeDirectory directory, int partitionId) {
    ClusterMap map = directory.getMap();
    SiteMap site = map == null ? null : new NodeRoutes(directory.getSelf()).findOwnSite(map);
    PartitionInfo partition = map == null ? null : map.findPartition(partitionId);
    if (map == null
        || site == null
        || partition == null
        || NodeRoutes.isHomeSite(site, partitionId)) {
      return List.of();
    }
    return RelayLayout.listRelays(map, partition, site).stream()
        .limit(RelayLayout.HOLDER_COUNT)
        .toList();
  }

  @Nullable FallbackRows findPage(int pageIndex) {
    return pageIndex < pages.size() ? pages.get(pageIndex).rows : null;
  }

  int getPageCount() {
    return ownerPageCount;
  }

  int getViewChecksum(int pageIndex) {
    return pages.get(pageIndex).viewChecksum;
  }

  @Nullable FallbackRows findRow(ActorAddress view) {
    FallbackRows formerRow = null;
    for (Page page : pages) {
      FallbackRows row = page.rows == null ? null : page.rows.findRow(view);
      if (row != null) {
        return row;
      }
      if (formerRow == null && page.formerRows != null) {
        formerRow = page.formerRows.findRow(view);
      }
    }
    return formerRow;
  }

  void close() {
    setPageCount(0);
  }

  private void setPageCount(int pageCount) {
    while (pages.size() > pageCount) {
      pages.removeLast().close();
    }
    while (pages.size() < pageCount) {
      pages.add(new Page(pages.size()));
    }
  }

  private final class Page {
    private final int pageIndex;
    private final Timer renewalTimer = loop.createTimer(this::askOtherHolder);
    private final Timer ownerTimer = loop.createTimer(this::askReplicas);
    private @Nullable FallbackRows rows;

    /**
     * The rows before the page's views last changed, until the pages that have gained those views
     * are renewed.
     */
    private @Nullable FallbackRows formerRows;

    private long viewChangeNs;
    private int viewChecksum;

    /** Whether the owner has answered since the page was last requested from it. */
    private boolean ownerReachable;

    /** Increases with each step of a renewal, so that the failures of earlier steps are ignored. */
    private int stepNumber;

    private boolean closed;

    Page(int pageIndex) {
      this.pageIndex = pageIndex;
      // The offsets keep the pages of a node from falling due together.
      renewalTimer.scheduleBy(
          loop.getNowNs() + RETRY_DELAY_NS * ((partitionId + pageIndex) % 17) / 17);
    }

    void close() {
      closed = true;
      renewalTimer.cancel();
      ownerTimer.cancel();
    }

    private void askOtherHolder() {
      List<String> others = new ArrayList<>(listHolders(directory, partitionId));
      if (rows == null) {
        formerHolders.stream().filter(name -> !others.contains(name)).toList().forEach(others::add);
      }
      others.remove(directory.getSelf().name());
      ownerTimer.scheduleBy(loop.getNowNs() + (others.isEmpty() ? 0 : HOLDER_TIMEOUT_NS));
      requestPage(others, false, () -> ownerTimer.scheduleBy(loop.getNowNs()));
    }

    /** Only the owner replies with rows. */
    private void askReplicas() {
      PartitionInfo partition =
          Objects.requireNonNull(directory.getMap()).findPartition(partitionId);
      renewalTimer.scheduleBy(loop.getNowNs() + CALL_TIMEOUT_NS);
      requestPage(
          partition == null ? List.of() : partition.replicas(),
          !ownerReachable && rows != null && rows.getAgeNs(loop.getNowNs()) > OVERDUE_AGE_NS,
          () -> renewalTimer.scheduleBy(loop.getNowNs() + RETRY_DELAY_NS));
      ownerReachable = false;
    }

    /** {@code failureHandler} runs once every node has failed. */
    private void requestPage(List<String> nodeNames, boolean probe, Runnable failureHandler) {
      long requestTimeNs = loop.getNowNs();
      int requestStep = ++stepNumber;
      int[] failureCount = {0};
      WireWriter body =
          new WireWriter()
              .writeVarLong(partitionId)
              .writeVarLong(probe ? EMPTY_PAGE_INDEX : pageIndex)
              .writeVarLong(
                  rows == null ? Long.MAX_VALUE : rows.getAgeNs(requestTimeNs) - MIN_AGE_GAIN_NS);
      ControlCallback callback =
          ControlCallback.of(
              reply -> {
                if (!probe) {
                  acceptPage(
                      reply.readVarInt(), reply.readInt(), FallbackRows.read(reply, requestTimeNs));
                } else if (requestStep == stepNumber && !closed) {
                  ownerReachable = true;
                  scheduleRenewal(alignTime(loop.getNowNs() + FIRST_HOLDER_AGE_NS));
                }
              },
              message -> {
                if (++failureCount[0] == nodeNames.size() && requestStep == stepNumber && !closed) {
                  failureHandler.run();
                }
              });
      for (String nodeName : nodeNames) {
        Endpoint endpoint = directory.findEndpoint(nodeName);
        if (endpoint != null) {
          control.call(endpoint, PAGE_METHOD, body, CALL_TIMEOUT_NS, callback);
        }
      }
    }

    private void acceptPage(int pageCount, int receivedChecksum, FallbackRows received) {
      long nowNs = loop.getNowNs();
      if (closed || (rows != null && rows.getAgeNs(nowNs) <= received.getAgeNs(nowNs))) {
        return;
      }
      if (rows != null && receivedChecksum != viewChecksum) {
        formerRows = rows;
        viewChangeNs = nowNs;
      } else if (nowNs - viewChangeNs > OVERDUE_AGE_NS) {
        formerRows = null;
      }
      viewChecksum = receivedChecksum;
      rows = received;
      boolean first = listHolders(directory, partitionId).indexOf(directory.getSelf().name()) == 0;
      long encodingNs = nowNs - received.getAgeNs(nowNs);
      scheduleRenewal(
          first
              ? alignTime(encodingNs + FIRST_HOLDER_AGE_NS + 2 * MAX_REUSE_AGE_NS)
              : encodingNs + SECOND_HOLDER_AGE_NS);
      ownerPageCount = pageCount;
      // A surplus page removes itself, once it has no former rows.
      boolean surplus =
          pageIndex >= pageCount && pageIndex == pages.size() - 1 && formerRows == null;
      setPageCount(surplus ? pageIndex : Math.max(pageCount, pages.size()));
    }

    /**
     * Rounds down to this page's phase, so that pages fall due evenly, also after a heal. Phases
     * follow the wall clock, so that the owner can give all sites one encoding.
     */
    private long alignTime(long timeNs) {
      long phaseNs =
          (31L * partitionId + pageIndex) * PHASE_STEP_NS
              + loop.getNowNs()
              - loop.getWallClockMs() * 1_000_000;
      return timeNs - Math.floorMod(timeNs - phaseNs, FIRST_HOLDER_AGE_NS);
    }

    private void scheduleRenewal(long timeNs) {
      stepNumber++;
      ownerTimer.cancel();
      renewalTimer.cancel();
      renewalTimer.scheduleBy(Math.max(timeNs, loop.getNowNs() + HOLDER_TIMEOUT_NS));
    }
  }
}
