package io.tieline.testkit.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.testkit.issue.KnownIssue;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** No task of a node's event loop may do work in proportion to the size of a partition. */
@Tag("slow")
class LoopTaskWorkTest {
  /** The phases that still have a long task. The README lists the issue. */
  private static final Set<String> KNOWN_FAILURES = Set.of("restart");

  @TestFactory
  @SuppressWarnings("unchecked")
  Stream<DynamicTest> noTaskExceedsTheStepLimit() throws ReflectiveOperationException {
    var scenario =
        (Supplier<Map<String, Map<String, Long>>>)
            new CountingClassLoader()
                .loadClass(LargePartitionScenario.class.getName())
                .getConstructor()
                .newInstance();
    return scenario.get().entrySet().stream()
        .map(phase ->
            DynamicTest.dynamicTest(
                phase.getKey(), () -> checkPhase(phase.getKey(), phase.getValue())));
  }

  @Test
  void thousandsOfRulesFireInTimeWithoutALongTask() throws ReflectiveOperationException {
    Object scenario =
        new CountingClassLoader()
            .loadClass(ManyRulesScenario.class.getName())
            .getConstructor()
            .newInstance();
    assertThat(((Supplier<?>) scenario).get()).isEqualTo(Map.of());
  }

  private static void checkPhase(String name, Map<String, Long> longTasks) {
    longTasks.forEach((methods, stepCount) ->
        System.out.printf("%s: %,d steps in %s%n", name, stepCount, methods));
    Runnable assertion = () -> assertThat(longTasks).as("long tasks").isEmpty();
    if (KNOWN_FAILURES.contains(name)) {
      KnownIssue.expectFailure("long tasks", assertion);
    } else {
      assertion.run();
    }
  }
}
