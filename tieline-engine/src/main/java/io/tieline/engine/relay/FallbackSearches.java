package io.tieline.engine.relay;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.protocol.link.FallbackRows;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Answers {@link LookupCodec#LOCATE_FALLBACK_METHOD}. A search asks every holder of the site, and
 * all readers want one when look-ups are slow. So the requests of an interval share a search, and
 * the holders' work does not grow with the number of readers.
 */
final class FallbackSearches {
  private static final long INTERVAL_NS = 100_000_000L;

  /** How long a search waits for a silent holder. */
  private static final long TIMEOUT_NS = 150_000_000L;

  private final EventLoop loop;
  private final BiConsumer<List<ActorAddress>, Directory.LocationListener> finder;
  private final Timer startTimer;
  private final List<ActorAddress> queuedViews = new ArrayList<>();
  private final List<Request> queuedRequests = new ArrayList<>();
  private long nextStartNs;

  /** {@code finder} asks the holders, and later reports each match. A view can have several. */
  FallbackSearches(
      EventLoop loop, BiConsumer<List<ActorAddress>, Directory.LocationListener> finder) {
    this.loop = loop;
    this.finder = finder;
    startTimer = loop.createTimer(this::startSearch);
  }

  /** Takes up to {@link FallbackRows#MAX_ROW_COUNT} views. */
  void addRequest(List<ActorAddress> views, ControlCallback reply) {
    if (queuedViews.size() + views.size() > FallbackRows.MAX_ROW_COUNT) {
      startSearch();
    }
    queuedRequests.add(new Request(queuedViews.size(), views.size(), reply));
    queuedViews.addAll(views);
    startTimer.scheduleBy(nextStartNs);
  }

  private void startSearch() {
    startTimer.cancel();
    nextStartNs = loop.getNowNs() + INTERVAL_NS;
    Request[] requestsByPosition = new Request[queuedViews.size()];
    for (Request request : queuedRequests) {
      int endPosition = request.firstPosition + request.locations.length;
      Arrays.fill(requestsByPosition, request.firstPosition, endPosition, request);
      request.replyTimer.scheduleBy(loop.getNowNs() + TIMEOUT_NS);
    }
    finder.accept(
        List.copyOf(queuedViews),
        (position, location) -> requestsByPosition[position].addMatch(position, location));
    queuedViews.clear();
    queuedRequests.clear();
  }

  private final class Request {
    final int firstPosition;
    final long[] locations;
    final Timer replyTimer;
    private int missingCount;
    private boolean replied;

    Request(int firstPosition, int viewCount, ControlCallback reply) {
      this.firstPosition = firstPosition;
      locations = new long[viewCount];
      Arrays.fill(locations, Directory.UNKNOWN);
      missingCount = viewCount;
      replyTimer =
          loop.createTimer(() -> {
            replied = true;
            reply.onSuccess(LookupCodec.writeMatches(new WireWriter(), locations));
          });
    }

    void addMatch(int position, long location) {
      missingCount -= locations[position - firstPosition] < 0 ? 1 : 0;
      locations[position - firstPosition] = location;
      if (missingCount == 0 && !replied) {
        replyTimer.scheduleBy(loop.getNowNs());
      }
    }
  }
}
