package io.tieline.connectors;

import io.tieline.protocol.cluster.PublishedVersion;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads every catalog's topology version, in rounds that its callers share. Thread-safe. */
final class ReceiptProver {
  private record Round(ReceiptProof proof, List<CompletableFuture<Long>> versions) {}

  private final Supplier<List<Long>> mapVersionsSupplier;
  private final IntFunction<CompletableFuture<PublishedVersion>> versionReader;
  private final Executor delayedExecutor;

  /** The round whose requests have not been sent. */
  private volatile @Nullable Round nextRound;

  private long maxVersion;

  /**
   * {@code versionReader} takes a site index, and reads its topology version linearizably. The
   * delay of {@code delayedExecutor} limits the rate of rounds.
   */
  ReceiptProver(
      Supplier<List<Long>> mapVersionsSupplier,
      IntFunction<CompletableFuture<PublishedVersion>> versionReader,
      Executor delayedExecutor) {
    this.mapVersionsSupplier = mapVersionsSupplier;
    this.versionReader = versionReader;
    this.delayedExecutor = delayedExecutor;
  }

  /** Returns the proof for a message that was received before this call. It fills later. */
  ReceiptProof requestProof() {
    return joinRound().proof();
  }

  /** Reads a version that the site has after this call; the map's if the site does not answer. */
  CompletableFuture<Long> readVersion(int siteIndex) {
    return joinRound().versions().get(siteIndex);
  }

  private Round joinRound() {
    Round round = nextRound;
    return round == null ? scheduleRound() : round;
  }

  private synchronized Round scheduleRound() {
    Round round = nextRound;
    if (round == null) {
      List<Long> mapVersions = mapVersionsSupplier.get();
      maxVersion = Math.max(maxVersion, Collections.max(mapVersions));
      round =
          new Round(
              new ReceiptProof(maxVersion),
              Stream.generate(CompletableFuture<Long>::new).limit(mapVersions.size()).toList());
      nextRound = round;
      Round scheduled = round;
      delayedExecutor.execute(() -> startRound(scheduled));
    }
    return round;
  }

  private void startRound(Round round) {
    nextRound = null;
    for (int siteIndex = 0; siteIndex < round.versions().size(); siteIndex++) {
      requestVersion(round, siteIndex);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void requestVersion(Round round, int siteIndex) {
    versionReader
        .apply(siteIndex)
        .thenApply(published -> recordVersion(round, published))
        .exceptionally(failure -> mapVersionsSupplier.get().get(siteIndex))
        .thenAccept(round.versions().get(siteIndex)::complete);
  }

  private synchronized long recordVersion(Round round, PublishedVersion published) {
    maxVersion = Math.max(maxVersion, published.topologyVersion());
    round.proof().addVersion(published.siteIndex(), published.topologyVersion());
    return published.topologyVersion();
  }
}
