package io.tieline.testkit.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An operation on an old partition costs what it touches, not what is stored. */
@Tag("slow")
class AgedPartitionWorkTest {
  /** A node has many partitions, so this is far below the limit of {@link StepCounter}. */
  private static final long MAX_STEPS_PER_SEGMENT = 400;

  @Test
  @SuppressWarnings("unchecked")
  void eachOperationCostsWhatItTouches() throws ReflectiveOperationException {
    var scenario =
        (Supplier<Map<String, Map<String, Long>>>)
            new CountingClassLoader()
                .loadClass(AgedPartitionScenario.class.getName())
                .getConstructor()
                .newInstance();
    Map<String, Map<String, Long>> costs = scenario.get();
    costs.forEach((phase, counts) -> System.out.println(phase + ": " + counts));

    checkCosts(costs, "failover", 0, 0.1);
    checkCosts(costs, "empty node", 0, 1.1);
    // Two nodes hold the copy.
    checkCosts(costs, "new standby", 0, 2.5);
    checkCosts(costs, "mass reboot", 0.03, 0.1);
    // AgedEventLogTest has a longer log, and closer limits.
    checkCosts(costs, "day of one view", 0.05, 0.1);
    checkCosts(costs, "report of a month", 0.01, 0.1);
    // A segment is one page here. A quarter of the rows go to three replicas and two standbys.
    checkCosts(costs, "move", 1, 1.25);
  }

  /** The limits are multiples of the stored bytes. */
  private static void checkCosts(
      Map<String, Map<String, Long>> costs, String phase, double maxRead, double maxCopied) {
    Map<String, Long> counts = Objects.requireNonNull(costs.get(phase));
    long storedBytes = Objects.requireNonNull(counts.get("stored_bytes"));
    assertThat(counts.get("read_bytes"))
        .as("read_bytes of " + phase)
        .isLessThanOrEqualTo((long) (maxRead * storedBytes));
    assertThat(counts.get("copied_bytes"))
        .as("copied_bytes of " + phase)
        .isLessThanOrEqualTo((long) (maxCopied * storedBytes));
    assertThat(counts.get("longest_task_steps"))
        .as("longest_task_steps of " + phase)
        .isLessThan(MAX_STEPS_PER_SEGMENT * AgedPartition.READING_SEGMENT_COUNT);
  }
}
