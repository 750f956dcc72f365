package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.link.ViewSource.ReadResult;
import io.tieline.runtime.CacheBudget;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.HeapShare;
import io.tieline.runtime.Timer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The links that single reads have opened. A link closes once it is no longer read. */
final class CachedReads {
  private static final long IDLE_CHECK_INTERVAL_NS = 1_000_000_000L;
  private static final int IDLE_CHECKS_WITH_COPY = 30;
  private static final int IDLE_CHECKS_WITHOUT_COPY = 3;
  private static final int MAX_LINK_COUNT = 50_000;
  private static final int LINK_BYTES = 1_250;
  private static final int MAX_WAITING_READ_COUNT = 100_000;
  private static final ReadResult UNAVAILABLE = new ReadResult(null, false);

  private final class ReadLink {
    final ViewSubscription subscription;
    final Set<WaitingRead> waitingReads = new LinkedHashSet<>();
    volatile int idleCheckCount;

    ReadLink(ActorAddress address) {
      subscription = trackers.subscribe(address, ignored -> completeReads(this));
    }
  }

  private static final class WaitingRead {
    final ReadLink link;
    final long minVersion;
    final long deadlineNs;
    final Consumer<ReadResult> callback;

    WaitingRead(ReadLink link, long minVersion, long deadlineNs, Consumer<ReadResult> callback) {
      this.link = link;
      this.minVersion = minVersion;
      this.deadlineNs = deadlineNs;
      this.callback = callback;
    }
  }

  private final EventLoop loop;
  private final ActorTrackers trackers;
  private final Timer timeoutTimer;
  private final Timer idleTimer;
  private final CacheBudget budget;
  private final Map<ActorAddress, ReadLink> linksByAddress = new ConcurrentHashMap<>();
  private final Set<ReadLink> linksByAge = new LinkedHashSet<>();
  private final Set<WaitingRead> readsByDeadline = new LinkedHashSet<>();

  CachedReads(EventLoop loop, ActorTrackers trackers) {
    this.loop = loop;
    this.trackers = trackers;
    budget = new CacheBudget(loop, HeapShare.CACHED_READS, this::evictLinks);
    timeoutTimer = loop.createTimer(this::expireReads);
    idleTimer = loop.createTimer(this::closeIdleLinks);
  }

  @Nullable ViewSnapshot findCached(ActorAddress address) {
    ReadLink link = linksByAddress.get(address);
    if (link == null) {
      return null;
    }
    if (link.idleCheckCount != 0) {
      link.idleCheckCount = 0;
    }
    return link.subscription.getSnapshot();
  }

  void read(ActorAddress address, long minVersion, Consumer<ReadResult> callback) {
    ViewSnapshot snapshot = findCached(address);
    if (snapshot != null && snapshot.getVersion() >= minVersion) {
      callback.accept(new ReadResult(snapshot, false));
      return;
    }
    if (readsByDeadline.size() == MAX_WAITING_READ_COUNT) {
      callback.accept(UNAVAILABLE);
      return;
    }
    ReadLink link = linksByAddress.get(address);
    if (link == null) {
      if (linksByAge.size()
          >= Math.min(Math.max(budget.getLimitBytes() / LINK_BYTES, 1), MAX_LINK_COUNT)) {
        closeLink(linksByAge.iterator().next());
      }
      link = new ReadLink(address);
      linksByAddress.put(address, link);
      linksByAge.add(link);
      updateBudget();
      idleTimer.scheduleBy(loop.getNowNs() + IDLE_CHECK_INTERVAL_NS);
    }
    long deadlineNs = loop.getNowNs() + ViewSource.READ_TIMEOUT_NS;
    WaitingRead read = new WaitingRead(link, minVersion, deadlineNs, callback);
    link.waitingReads.add(read);
    readsByDeadline.add(read);
    timeoutTimer.scheduleBy(deadlineNs);
  }

  void release(ActorAddress address) {
    ReadLink link = linksByAddress.get(address);
    if (link != null && link.waitingReads.isEmpty()) {
      closeLink(link);
    }
  }

  private void updateBudget() {
    budget.setUsedBytes((long) LINK_BYTES * linksByAge.size());
  }

  private void evictLinks() {
    List.copyOf(linksByAge).forEach(link -> release(link.subscription.getAddress()));
  }

  private void completeReads(ReadLink link) {
    if (link.subscription.getState() == ViewSubscription.State.NOT_FOUND) {
      closeLink(link);
      return;
    }
    ViewSnapshot snapshot = link.waitingReads.isEmpty() ? null : link.subscription.getSnapshot();
    if (snapshot != null) {
      for (WaitingRead read : List.copyOf(link.waitingReads)) {
        if (snapshot.getVersion() >= read.minVersion) {
          completeRead(read, new ReadResult(snapshot, false));
        }
      }
    }
  }

  private void completeRead(WaitingRead read, ReadResult result) {
    read.link.waitingReads.remove(read);
    if (readsByDeadline.remove(read)) {
      read.callback.accept(result);
    }
  }

  private void expireReads() {
    while (!readsByDeadline.isEmpty()) {
      WaitingRead read = readsByDeadline.iterator().next();
      if (read.deadlineNs > loop.getNowNs()) {
        timeoutTimer.scheduleBy(read.deadlineNs);
        return;
      }
      completeRead(read, UNAVAILABLE);
    }
  }

  private void closeIdleLinks() {
    for (ReadLink link : List.copyOf(linksByAge)) {
      boolean present = link.subscription.getState() == ViewSubscription.State.PRESENT;
      if (++link.idleCheckCount > (present ? IDLE_CHECKS_WITH_COPY : IDLE_CHECKS_WITHOUT_COPY)) {
        closeLink(link);
      }
    }
    if (!linksByAge.isEmpty()) {
      idleTimer.scheduleBy(loop.getNowNs() + IDLE_CHECK_INTERVAL_NS);
    }
  }

  private void closeLink(ReadLink link) {
    boolean notFound = link.subscription.getState() == ViewSubscription.State.NOT_FOUND;
    linksByAddress.remove(link.subscription.getAddress(), link);
    linksByAge.remove(link);
    updateBudget();
    link.subscription.close();
    List.copyOf(link.waitingReads)
        .forEach(read -> completeRead(read, new ReadResult(null, notFound)));
  }
}
