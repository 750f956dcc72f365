package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueueDepthBoundTest {
  private static final int QUEUE_LIMIT = 40;

  private record Message(long publicationTime, boolean isMark) {}

  /** A broker and a source, with a FIFO connection of random speed between them. */
  private static final class Session {
    final QueueDepthBound bound = new QueueDepthBound();
    final ArrayDeque<Message> queue = new ArrayDeque<>();
    final ArrayDeque<Message> toSource = new ArrayDeque<>();
    final ArrayDeque<Runnable> toBroker = new ArrayDeque<>();
    final ArrayDeque<Long> lostMarks = new ArrayDeque<>();
    boolean dropsOldest;
    boolean countsInFlight;
    int inFlightCount;
    long receivedCount;
    long acknowledgedCount;
    long unreportedDropTime = Long.MAX_VALUE;
    long limitTime = -1;
    int dropCount;
    int verifiedCount;

    void enqueueMessage(Message message) {
      queue.add(message);
      if (queue.size() + (countsInFlight ? inFlightCount : 0) > QUEUE_LIMIT) {
        Message dropped = dropsOldest ? queue.removeFirst() : queue.removeLast();
        dropCount++;
        if (dropped.isMark()) {
          lostMarks.add(dropped.publicationTime());
        }
        if (dropped.publicationTime() > limitTime) {
          unreportedDropTime = Math.min(unreportedDropTime, dropped.publicationTime());
        }
      }
    }

    void publishMark(long time) {
      bound.recordPublication(time, acknowledgedCount);
      toBroker.add(() -> enqueueMessage(new Message(time, true)));
    }

    void sendMessage() {
      if (!queue.isEmpty()) {
        inFlightCount++;
        toSource.add(queue.remove());
      }
    }

    void receiveMessage(long time) {
      Message message = toSource.poll();
      if (message == null) {
        return;
      }
      receivedCount++;
      if (bound.recordMessage() >= QUEUE_LIMIT) {
        limitTime = time;
        unreportedDropTime = Long.MAX_VALUE;
      }
      if (message.isMark()) {
        assertThat(bound.recordReturn(message.publicationTime()))
            .isEqualTo(lostMarks.removeIf(mark -> mark < message.publicationTime()));
      }
      if (message.isMark() && (!dropsOldest || (queue.isEmpty() && toSource.isEmpty()))) {
        verifiedCount++;
        assertThat(unreportedDropTime).isGreaterThan(message.publicationTime());
      }
    }

    void acknowledgeMessage() {
      if (acknowledgedCount < receivedCount) {
        acknowledgedCount++;
        toBroker.add(() -> inFlightCount--);
      }
    }

    void deliverToBroker() {
      if (!toBroker.isEmpty()) {
        toBroker.remove().run();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void reachesTheLimitAfterEachDrop(boolean dropsOldest, boolean countsInFlight) {
    Session session = new Session();
    session.dropsOldest = dropsOldest;
    session.countsInFlight = countsInFlight;
    SplittableRandom random = new SplittableRandom(1);
    for (long time = 0; time < 3_000_000; ) {
      int action = random.nextInt(11);
      for (int count = action >= 9 ? 1 : random.nextInt(50); count > 0; count--, time++) {
        switch (action) {
          case 0 -> session.enqueueMessage(new Message(time, false));
          case 1, 2 -> session.sendMessage();
          case 3, 4 -> session.receiveMessage(time);
          case 5, 6 -> session.acknowledgeMessage();
          case 7, 8 -> session.deliverToBroker();
          default -> session.publishMark(time);
        }
      }
    }
    assertThat(session.dropCount).isGreaterThan(1_000);
    assertThat(session.verifiedCount).isGreaterThan(1_000);
  }

  @Test
  void staysBelowTheLimitWhileTheSourceKeepsUp() {
    Session session = new Session();
    for (long time = 0; time < 10_000; time++) {
      session.enqueueMessage(new Message(time, false));
      if (time % (QUEUE_LIMIT / 2) == 0) {
        session.publishMark(time);
      }
      for (int step = 0; step < 3; step++) {
        session.deliverToBroker();
        session.sendMessage();
        session.receiveMessage(time);
        session.acknowledgeMessage();
      }
    }
    assertThat(session.limitTime).isNegative();
    assertThat(session.verifiedCount).isEqualTo(500);
  }
}
