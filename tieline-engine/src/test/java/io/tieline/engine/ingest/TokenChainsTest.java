package io.tieline.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventBatchCodec;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateways that follow docs/feeds.md, with seeded random readings and delays. */
final class TokenChainsTest {
  private static final long NS_PER_MS = 1_000_000;
  private static final int SOURCE_COUNT = 10_000;

  private record Task(long timeMs, Runnable action) {}

  private record Token(int writerId, long issuedMs) {}

  private final TokenChains chains = new TokenChains();
  private final SplittableRandom random = new SplittableRandom(1);
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::timeMs));
  private long nowMs;
  private int lastWriterId;
  private int gatewayCount;

  /** Posts its unacknowledged events every 200 ms, with the token that arrived last. */
  private final class Gateway {
    final Set<Integer> newWriterIds = new HashSet<>();
    private final Set<Integer> pendingSequences = new LinkedHashSet<>();
    private final int firstHandle = SOURCE_COUNT * gatewayCount++;
    private final String feed;
    private final double eventsPerSecond;
    private final int roundTripMs;
    private final int jitterMs;
    private Token token = new Token(FeedToken.NO_WRITER, 0);
    private int nextSequence;

    Gateway(String feed, double eventsPerSecond, int roundTripMs, int jitterMs) {
      this.feed = feed;
      this.eventsPerSecond = eventsPerSecond;
      this.roundTripMs = roundTripMs;
      this.jitterMs = jitterMs;
      scheduleTask(random.nextInt(200), this::postEvents);
    }

    private void postEvents() {
      for (int count = (int) (eventsPerSecond / 5 + random.nextDouble()); count > 0; count--) {
        pendingSequences.add(nextSequence++);
      }
      List<Integer> sequences = List.copyOf(pendingSequences);
      Token passedToken = token;
      scheduleTask(drawDelayMs(), () -> handleRequest(sequences, passedToken));
      scheduleTask(200, this::postEvents);
    }

    private long drawDelayMs() {
      return (roundTripMs + random.nextInt(jitterMs + 1)) / 2;
    }

    private void handleRequest(List<Integer> sequences, Token passedToken) {
      int writerId = passedToken.writerId();
      long nowNs = nowMs * NS_PER_MS;
      if (writerId != FeedToken.NO_WRITER) {
        if (!sequences.isEmpty()) {
          newWriterIds.add(chains.recordBatch(0, feed, writerId, encodeBatch(sequences), nowNs));
        }
        long tokenAgeNs = nowNs - passedToken.issuedMs() * NS_PER_MS;
        newWriterIds.add(chains.recordConfirmation(0, feed, writerId, tokenAgeNs, nowNs));
        newWriterIds.remove(FeedToken.NO_WRITER);
      }
      Token next = new Token(writerId == FeedToken.NO_WRITER ? ++lastWriterId : writerId, nowMs);
      scheduleTask(
          drawDelayMs(),
          () -> {
            token = next;
            sequences.forEach(pendingSequences::remove);
          });
    }

    private ByteBuffer encodeBatch(List<Integer> sequences) {
      EventColumns events = new EventColumns().reset(0, 0, 0);
      for (int sequence : sequences) {
        events.addEvent(firstHandle + sequence % SOURCE_COUNT, 0, sequence, 0, new long[0], 0);
      }
      WireWriter output = new WireWriter();
      EventBatchCodec.encode(events, output);
      return ByteBuffer.wrap(output.toByteArray());
    }
  }

  private void scheduleTask(long delayMs, Runnable action) {
    tasks.add(new Task(nowMs + delayMs, action));
  }

  private void runUntil(long endMs) {
    while (tasks.element().timeMs() <= endMs) {
      Task task = tasks.remove();
      nowMs = task.timeMs();
      task.action().run();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0.1, 260, 0",
    "1, 260, 0",
    "1, 460, 0",
    "1, 1500, 0",
    "1, 260, 100",
    "1, 460, 100",
    "0.3, 190, 60",
    "0.3, 260, 400",
    "0.3, 700, 400",
    "1000, 260, 0"
  })
  void aSingleGatewayKeepsItsName(double eventsPerSecond, int roundTripMs, int jitterMs) {
    List<Gateway> gateways =
        IntStream.range(0, eventsPerSecond > 1 ? 10 : 300)
            .mapToObj(index -> new Gateway("g" + index, eventsPerSecond, roundTripMs, jitterMs))
            .toList();
    runUntil(60_000);
    assertThat(gateways.stream().filter(gateway -> !gateway.newWriterIds.isEmpty()).count())
        .as("renamed gateways")
        .isZero();
  }

  /** A gateway without events stands for one whose sources are in another partition. */
  @ParameterizedTest
  @CsvSource({
    "5, 5, 20",
    "5, 0, 20",
    "5, 5, 260",
    "1000, 1000, 260",
    "1000, 5, 20",
    "1000, 50, 260"
  })
  void twoGatewaysGetOneNameEach(double firstRate, double secondRate, int roundTripMs) {
    Gateway first = new Gateway("shared", firstRate, roundTripMs, 0);
    Gateway second = new Gateway("shared", secondRate, roundTripMs, 0);
    runUntil(5_000);
    assertThat(first.newWriterIds).hasSize(1);
    assertThat(second.newWriterIds).hasSize(1).isNotEqualTo(first.newWriterIds);
  }

  @ParameterizedTest
  @CsvSource({"20", "260"})
  void oneEventRevealsAGatewayThatStartsLater(int roundTripMs) {
    Gateway first = new Gateway("shared", 0, roundTripMs, 0);
    runUntil(30_000);
    Gateway second = new Gateway("shared", 0, 20, 0);
    runUntil(40_000);
    first.pendingSequences.add(0);
    runUntil(43_500);
    assertThat(first.newWriterIds).hasSize(1);
    assertThat(second.newWriterIds).hasSize(1).isNotEqualTo(first.newWriterIds);
  }
}
