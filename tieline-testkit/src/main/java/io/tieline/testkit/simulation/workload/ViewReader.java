package io.tieline.testkit.simulation.workload;

import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSource;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedHost;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.ReadChecker;
import io.tieline.testkit.simulation.oracle.ViewHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The subscriptions of one client, or of one node on behalf of its HTTP readers. */
final class ViewReader {
  private record Link(ViewSubscription subscription, ReadChecker checker) {}

  private final SimulatedHost host;
  private final List<Link> links = new ArrayList<>();

  ViewReader(
      SimulatedHost host,
      Supplier<ViewSource> source,
      List<ViewHistory> views,
      Function<ViewHistory, ReadChecker> checkerFactory) {
    this.host = host;
    host.addStartListener(() -> {
      links.clear();
      if (host instanceof SimulatedNode node && node.isRemoved()) {
        return;
      }
      for (ViewHistory view : views) {
        ReadChecker checker = checkerFactory.apply(view);
        ViewSubscription subscription =
            source
                .get()
                .subscribe(
                    view.getAddress(),
                    updated -> {
                      ViewSnapshot snapshot = updated.getSnapshot();
                      if (snapshot != null) {
                        checker.checkUpdate(snapshot);
                      }
                    });
        links.add(new Link(subscription, checker));
      }
    });
  }

  /**
   * Reads every copy as another thread would, so also while the event loop is paused. Returns the
   * number of reads.
   */
  int checkReads(long nowNs) {
    SimulatedLoop loop = host.getLoop();
    if (!loop.isAlive() || loop.isAsleep()) {
      return 0;
    }
    for (Link link : links) {
      ViewSnapshot snapshot = link.subscription().getSnapshot();
      if (snapshot == null) {
        link.checker()
            .checkMissingCopy(
                link.subscription().getState() == ViewSubscription.State.NOT_FOUND, nowNs);
      } else {
        link.checker()
            .checkRead(
                snapshot, snapshot.getFreshness(loop.getNowNs(), loop.getWallClockMs()), nowNs);
      }
    }
    return links.size();
  }

  /** Describes the copies that are not yet proven complete up to {@code timeNs}. */
  Stream<String> describeLaggingCopies(long timeNs) {
    if (host instanceof SimulatedNode node && node.isRemoved()) {
      return Stream.of();
    }
    SimulatedLoop loop = host.getLoop();
    return links.stream()
        .filter(link -> !link.checker().isCompleteUpTo(timeNs))
        .map(link -> {
          ViewSnapshot snapshot = link.subscription().getSnapshot();
          return link.checker()
              + " reads "
              + (snapshot == null
                  ? "no copy"
                  : snapshot.getFreshness(loop.getNowNs(), loop.getWallClockMs()));
        });
  }
}
