package io.tieline.connectors;

import io.tieline.protocol.cluster.PublishedVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.IntFunction;

/** Obtains the proofs of each {@link RemovalHistory}, with one open request per site. */
final class TopologyVersionPoller {
  private static final long POLL_INTERVAL_NS = 100_000_000L;

  private record Request(long startNs, Future<PublishedVersion> version) {}

  private final IntFunction<Future<PublishedVersion>> versionReader;
  private final Map<Integer, Request> requestsBySite = new HashMap<>();

  /** {@code versionReader} takes a site index, and reads its topology version linearizably. */
  TopologyVersionPoller(IntFunction<Future<PublishedVersion>> versionReader) {
    this.versionReader = versionReader;
  }

  /** Does not block. It sends no request while every record that has been read has a proof. */
  void pollVersions(int siteCount, List<RemovalHistory> histories, long nowNs) {
    for (int siteIndex = 0; siteIndex < siteCount; siteIndex++) {
      pollSite(siteIndex, histories, nowNs);
    }
  }

  private void pollSite(int siteIndex, List<RemovalHistory> histories, long nowNs) {
    Request request = requestsBySite.get(siteIndex);
    if (request != null) {
      Future.State state = request.version().state();
      if (state == Future.State.SUCCESS) {
        histories.forEach(history -> history.finishProof(request.version().resultNow()));
      }
      if (state == Future.State.RUNNING || nowNs - request.startNs() < POLL_INTERVAL_NS) {
        return;
      }
    }
    if (histories.stream().anyMatch(history -> history.needsProof(siteIndex))) {
      histories.forEach(history -> history.startProof(siteIndex));
      requestsBySite.put(siteIndex, new Request(nowNs, versionReader.apply(siteIndex)));
    }
  }
}
