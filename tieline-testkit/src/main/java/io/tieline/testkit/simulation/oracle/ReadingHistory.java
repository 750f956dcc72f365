package io.tieline.testkit.simulation.oracle;

import io.tieline.api.ActorSchema;
import io.tieline.engine.query.StoredReading;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import java.util.stream.IntStream;

/** The numbered readings of one meter, as a writer sees them. Times are true times. */
public interface ReadingHistory {
  /** Omits the default generation from about half of the attempts. */
  static long encodeGeneration(long generation, long nowNs) {
    return generation == 0 && Long.bitCount(nowNs) % 2 == 0 ? ActorSchema.NULL : generation;
  }

  String getId();

  /** Records that the gateway has a reading from {@code nowNs} on, which it sends later. */
  void recordArrival(int number, long nowNs);

  /** Adds a reading to {@code events}, and records that it is sent at {@code nowNs}. */
  void sendReading(int number, EventBuffer events, long tag, long nowNs);

  /** Records and checks the result of one attempt to save a reading. */
  void recordResult(int number, EventResult result, long nowNs);

  /** Returns the number of the reading that equals {@code stored} and may be saved, or 0. */
  int findNumber(StoredReading stored);

  /** Returns the readings whose acknowledgement before {@code timeNs} is in effect. */
  IntStream listDurableNumbers(long timeNs);
}
