package io.tieline.engine.rule.book;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RuleStateTest {
  @Test
  void aRuleWithoutAStoredClusterIdIsNotSuspended() {
    Rule rule =
        new Rule(
            "rule",
            ActorAddress.parse("region/R1"),
            "power_w",
            2,
            1,
            0,
            true,
            "http://receiver",
            5_000);
    assertThat(
            LongStream.of(RuleState.NO_CLUSTER, 7, 9)
                .mapToObj(id -> new RuleState(rule, 1, id).isSuspended(7)))
        .containsExactly(false, false, true);
  }
}
