package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.connectors.ReaddedSources.ObsoleteFilter;
import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.PublishedVersion;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Version 3 removes meter B. Version 5 adds it again, and edits the first two of three sites. */
final class ReaddedSourcesTest {
  private static final List<ActorRemoval> REMOVALS =
      List.of(
          new ActorRemoval(
              ActorAddress.parse("meter/B"),
              1,
              3,
              List.of(),
              new ActorRemoval.Addition(5, List.of(0, 1))));

  /** By site index; 0 for a site that does not answer. */
  private List<Long> catalogVersions = List.of();

  private final Queue<Runnable> rounds = new ArrayDeque<>();
  private final List<CompletableFuture<List<ActorRemoval>>> queries = new ArrayList<>();
  private final ReceiptProver prover =
      new ReceiptProver(() -> List.of(1L, 1L, 1L), this::readVersion, rounds::add);
  private final ReaddedSources sources =
      new ReaddedSources(() -> List.of(1L, 1L, 1L), versions -> startQuery(), prover);

  private CompletableFuture<PublishedVersion> readVersion(int siteIndex) {
    long version = catalogVersions.get(siteIndex);
    return version == 0
        ? CompletableFuture.failedFuture(new IOException("no answer"))
        : CompletableFuture.completedFuture(new PublishedVersion(siteIndex, version, 1));
  }

  private CompletableFuture<List<ActorRemoval>> startQuery() {
    queries.add(new CompletableFuture<>());
    return queries.getLast();
  }

  private void runRound(Long... versions) {
    catalogVersions = List.of(versions);
    rounds.remove().run();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "before the removal, 1, 0, 0, true",
    "during the absence, 3, 3, 0, true",
    "after the announcement, 4, 0, 0, false",
    "after the addition, 5, 5, 3, false",
    "one site has lost the addition, 3, 5, 0, false",
    "only an unedited site answers, 0, 0, 3, false",
    "no site answers, 0, 0, 0, false"
  })
  void rejectsOnlyAnEventThatProvablyPrecedesTheAddition(
      String name, long firstVersion, long secondVersion, long thirdVersion, boolean expected) {
    ReceiptProof oldestProof = prover.requestProof();
    runRound(1L, 1L, 1L);
    ReceiptProof proof = prover.requestProof();
    runRound(firstVersion, secondVersion, thirdVersion);

    CompletableFuture<ObsoleteFilter> filter = sources.loadFilter(oldestProof, 1);
    runRound(5L, 5L, 3L);
    queries.getLast().complete(REMOVALS);
    assertThat(filter.resultNow().test("B", proof)).as(name).isEqualTo(expected);
    assertThat(filter.resultNow().test("A", proof)).isFalse();
  }

  @Test
  void sendsNoQueryWithoutATopologyChange() {
    CompletableFuture<ObsoleteFilter> filter = sources.loadFilter(prover.requestProof(), 1);
    runRound(1L, 1L, 1L);
    assertThat(filter).isCompletedWithValue(ObsoleteFilter.NONE);
    assertThat(queries).isEmpty();
  }

  @Test
  void doesNotWaitForAVersionThatOnlyACutOffSiteHas() {
    ReaddedSources splitSources =
        new ReaddedSources(
            () -> List.of(5L, 5L, 3L),
            versions ->
                versions.get(2) > 1
                    ? CompletableFuture.failedFuture(new IOException("the map lacks version 3"))
                    : CompletableFuture.completedFuture(REMOVALS),
            prover);
    ReceiptProof proof = prover.requestProof();
    runRound(3L, 3L, 3L);
    CompletableFuture<ObsoleteFilter> filter = splitSources.loadFilter(proof, 1);
    runRound(5L, 5L, 3L);
    runRound(5L, 5L, 3L);
    assertThat(filter).isCompleted();
    assertThat(filter.resultNow().test("B", proof)).isTrue();
  }

  @Test
  void aReplayWaitsForAMapThatHasTheAddition() {
    List<Long> mapVersions = new ArrayList<>(List.of(3L, 3L, 1L));
    ReaddedSources laggingSources =
        new ReaddedSources(
            () -> List.copyOf(mapVersions),
            _ -> CompletableFuture.completedFuture(REMOVALS),
            prover);
    ReceiptProof proof = prover.requestProof();
    runRound(3L, 3L, 1L);
    assertThat(laggingSources.pollReplayFilter(proof)).isNull();
    runRound(5L, 5L, 0L);
    assertThat(laggingSources.pollReplayFilter(proof)).isNull();

    mapVersions.set(0, 5L);
    mapVersions.set(1, 5L);
    assertThat(laggingSources.pollReplayFilter(proof)).isNull();
    runRound(5L, 5L, 0L);
    assertThat(laggingSources.pollReplayFilter(proof)).matches(filter -> filter.test("B", proof));
  }

  @Test
  void repeatsAFailedQuery() {
    ReceiptProof proof = prover.requestProof();
    runRound(3L, 3L, 3L);
    CompletableFuture<ObsoleteFilter> filter = sources.loadFilter(proof, 1);
    runRound(5L, 5L, 3L);
    queries.getLast().completeExceptionally(new IOException("no answer"));
    assertThat(filter).isNotDone();
    runRound(5L, 5L, 3L);
    queries.getLast().complete(REMOVALS);
    assertThat(filter.resultNow().test("B", proof)).isTrue();
  }
}
