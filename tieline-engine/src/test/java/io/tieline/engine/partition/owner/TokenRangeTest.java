package io.tieline.engine.partition.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.link.Proof;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.junit.jupiter.api.Test;

class TokenRangeTest {
  @Test
  void datesOnlyItsOwnTokensAndNeverTooLate() {
    // The range wraps around, and the former owner answers 300 us after its last token.
    long firstToken = Long.MAX_VALUE - 1_000;
    long lastToken = firstToken + 900_000;
    WireWriter reply =
        new TokenRange(firstToken, lastToken, lastToken, 5_000_000)
            .write(new WireWriter(), 5_300_000);
    TokenRange range = TokenRange.read(new WireReader(reply.toByteArray()), 80_000_000);

    assertThat(range.findIssueTimeNs(lastToken)).isBetween(79_699_000L, 79_699_700L);
    assertThat(range.findIssueTimeNs(firstToken)).isBetween(78_797_000L, 78_798_800L);
    assertThat(range.findIssueTimeNs(firstToken - 1)).isEqualTo(Proof.NO_TIME);
    assertThat(range.findIssueTimeNs(lastToken + 1)).isEqualTo(Proof.NO_TIME);
  }
}
