package io.tieline.testkit.work;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Counts the steps of each simulated task, and records the tasks that exceed the limit. */
public final class StepCounter {
  /** Thirty steps per meter of the largest partition. */
  static final long MAX_STEP_COUNT = 3_000_000;

  private static final long SAMPLE_INTERVAL = MAX_STEP_COUNT / 4;
  private static final int MAX_METHOD_COUNT = 4;

  /** Matches the methods that say nothing about a task's kind. */
  private static final Pattern DISPATCH_METHOD =
      Pattern.compile(
          "HostContext|RaftGroup|LogApplier|FailureGuard|VersionedState|lambda|\\.apply(Entry)?$");

  private static final Map<String, Long> LONG_TASKS = new TreeMap<>();

  private static List<List<String>> stacks = new ArrayList<>();
  private static long stepCount;
  private static long longestStepCount;
  private static long nextSampleCount = Long.MAX_VALUE;

  private StepCounter() {}

  public static void countStep() {
    if (++stepCount == nextSampleCount) {
      sampleStack();
    }
  }

  /** The steps of {@code task} do not count for an enclosing task. */
  static void runTask(Runnable task, boolean isLimited) {
    long outerStepCount = stepCount;
    long outerSampleCount = nextSampleCount;
    List<List<String>> outerStacks = stacks;
    stepCount = 0;
    nextSampleCount = isLimited ? SAMPLE_INTERVAL : Long.MAX_VALUE;
    stacks = new ArrayList<>();
    task.run();
    if (isLimited && stepCount > MAX_STEP_COUNT) {
      LONG_TASKS.merge(formatCommonCallers(), stepCount, Math::max);
    }
    if (isLimited) {
      longestStepCount = Math.max(longestStepCount, stepCount);
    }
    stepCount = outerStepCount;
    nextSampleCount = outerSampleCount;
    stacks = outerStacks;
  }

  /** Returns the step counts of the long tasks since the last call, by their methods. */
  static Map<String, Long> takeLongTasks() {
    Map<String, Long> tasks = new TreeMap<>(LONG_TASKS);
    LONG_TASKS.clear();
    return tasks;
  }

  /** Returns the step count of the longest task since the last call. */
  static long takeLongestStepCount() {
    long count = longestStepCount;
    longestStepCount = 0;
    return count;
  }

  private static void sampleStack() {
    nextSampleCount += SAMPLE_INTERVAL;
    stacks.add(
        StackWalker.getInstance()
            .walk(frames ->
                frames
                    .filter(frame -> frame.getClassName().matches("io\\.tieline\\.(?!testkit).*"))
                    .map(frame ->
                        frame.getClassName().replaceAll(".*\\.", "") + "." + frame.getMethodName())
                    .filter(DISPATCH_METHOD.asPredicate().negate())
                    .toList()
                    .reversed()));
  }

  /** Returns the outermost methods that were running throughout the middle of the task. */
  private static String formatCommonCallers() {
    List<String> first = stacks.get(stacks.size() / 4);
    List<String> last = stacks.get(stacks.size() * 3 / 4);
    int depth = 0;
    while (depth < Math.min(first.size(), last.size())
        && first.get(depth).equals(last.get(depth))) {
      depth++;
    }
    return String.join(" > ", first.subList(0, Math.min(depth, MAX_METHOD_COUNT)));
  }
}
