package io.tieline.engine.rule.book;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HoldTest {
  /** Each round proves 3 s, and then pauses until a new owner has read the logged hold. */
  @ParameterizedTest
  @CsvSource({"2, 900, 9000", "3, 900, 9000", "6, 600, 12000", "20, 100, 63000", "1, 2001, -1"})
  void aHoldKeepsItsLongestEndWithTwoSecondsOfPauses(
      int pauseCount, long pauseMs, long expectedElapsedMs) {
    Hold hold = new Hold(Action.SHED, 0);
    long nowMs = 0;
    boolean continues = true;
    for (int round = 0; round < pauseCount; round++) {
      nowMs += 3_000;
      hold.recordProof(nowMs);
      WireWriter output = new WireWriter();
      hold.write(output, nowMs);
      hold = Hold.read(new WireReader(output.toByteArray()), nowMs);
      nowMs += pauseMs;
      continues &= hold.limitPauses(nowMs);
      hold.recordMargins(nowMs, 1, 1, 100);
    }
    hold.recordProof(nowMs + 3_000);
    assertThat(continues ? hold.getElapsedMs() : -1).isEqualTo(expectedElapsedMs);
  }
}
