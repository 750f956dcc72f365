package io.tieline.testkit.bench.storm;

import io.tieline.testkit.bench.storm.StormPlan.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Compares the commands of a storm's rule with a {@link MeterModel}. No command changes a meter's
 * power and no power falls, except in an outage, so each overloaded transformer is shed for good.
 * Thread-safe.
 */
final class CommandCheck {
  static final int SHED_PERCENT = 120;
  static final int HOLD_MS = 2_000;

  private final MeterModel model;
  private final StormPlan plan;
  private final ErrorLog errors;
  private final Map<String, Integer> transformersByView = new HashMap<>();
  private final Set<String> commandIds = new HashSet<>();
  private final Map<Integer, Long> shedTimesMs = new HashMap<>();

  CommandCheck(MeterModel model, ErrorLog errors) {
    this.model = model;
    this.errors = errors;
    plan = model.plan;
    for (int index = 0; index < plan.getTransformerCount(); index++) {
      transformersByView.put(plan.getAddress(index).toString(), index);
    }
  }

  /** Takes a command that has arrived at {@code timeMs} and has not expired. */
  synchronized void addCommand(JsonNode command, long timeMs) {
    Integer transformer = transformersByView.get(command.path("view").asString());
    if (!commandIds.add(command.path("id").asString())) {
      return;
    }
    if (transformer == null || !command.path("action").asString().equals("shed")) {
      errors.addError("an unexpected command arrived", command::toString);
    } else if (!isJustified(transformer, command.path("value").asLong(), timeMs)) {
      errors.addError("a shed was not justified", () -> command + " at " + timeMs + " ms");
    } else {
      // A second shed follows one whose confirmation was lost until it expired.
      shedTimesMs.putIfAbsent(transformer, timeMs);
    }
  }

  private boolean isJustified(int transformer, long valueW, long timeMs) {
    boolean isRestored =
        plan.getRole(transformer) == Role.DARK
            && timeMs - HOLD_MS >= model.getRestorationMs(transformer);
    long maxPowerW = sumPowerW(transformer, _ -> true, isRestored ? 2 : 1, MeterModel.MAX_NOISE_W);
    return valueW > getThresholdW(transformer) && valueW <= maxPowerW;
  }

  private long getThresholdW(int transformer) {
    return plan.getTransformer(transformer).ratingVa() * SHED_PERCENT / 100;
  }

  private long sumPowerW(int transformer, IntPredicate filter, int factor, int noiseW) {
    return plan.streamMeters(transformer)
        .filter(filter)
        .mapToLong(meter -> (long) factor * model.getMeanPowerW(meter) + noiseW)
        .sum();
  }

  private boolean isOverloaded(int transformer, IntPredicate filter, int factor) {
    return sumPowerW(transformer, filter, factor, -MeterModel.MAX_NOISE_W)
        > getThresholdW(transformer);
  }

  /**
   * Returns the transformers that are overloaded in the end, whatever the noise, and are not shed.
   */
  synchronized int[] listMissingSheds() {
    return IntStream.range(0, plan.getTransformerCount())
        .filter(index ->
            !shedTimesMs.containsKey(index)
                && isOverloaded(index, _ -> true, plan.getRole(index) == Role.DARK ? 2 : 1))
        .toArray();
  }

  synchronized int countSheds() {
    return shedTimesMs.size();
  }

  /**
   * Returns the time from the end of each hold that a restoration started to its command, in the
   * order of the transformers. It omits an overload that only meters with unset clocks can show.
   */
  synchronized List<Long> listDelaysMs() {
    List<Long> delaysMs = new ArrayList<>();
    for (int index = 0; index < plan.getTransformerCount(); index++) {
      if (plan.getRole(index) == Role.DARK
          && isOverloaded(index, meter -> !model.restartsClock(meter), 2)) {
        long overloadMs =
            plan.streamMeters(index)
                .mapToLong(meter -> model.getTimeMs(meter, model.getRestorationCycle(meter)))
                .max()
                .orElseThrow();
        delaysMs.add(
            shedTimesMs.getOrDefault(index, model.clock.getNowMs()) - overloadMs - HOLD_MS);
      }
    }
    return delaysMs;
  }
}
