package io.tieline.testkit.verification.check;

import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Violation;
import io.tieline.testkit.verification.history.Violation.Check;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts the violations, and keeps the earliest of each check as examples. */
final class Findings {
  private static final int EXAMPLES_PER_CHECK = 12;

  private final Map<Check, Long> counts = new EnumMap<>(Check.class);
  private final Map<Check, List<Violation>> examples = new EnumMap<>(Check.class);

  void addViolation(Check check, long timeMs, String message) {
    counts.merge(check, 1L, Long::sum);
    List<Violation> kept = examples.computeIfAbsent(check, key -> new ArrayList<>());
    kept.add(new Violation(check, timeMs, message));
    kept.sort(Comparator.comparingLong(Violation::timeMs));
    if (kept.size() > EXAMPLES_PER_CHECK) {
      kept.removeLast();
    }
  }

  void addViolation(Check check, Copy copy, Read read, String problem) {
    addViolation(check, read.startMs(), copy.formatName() + ": " + read + " " + problem);
  }

  Map<Check, Long> getCounts() {
    return counts;
  }

  List<Violation> listExamples() {
    return examples.values().stream().flatMap(List::stream).toList();
  }
}
