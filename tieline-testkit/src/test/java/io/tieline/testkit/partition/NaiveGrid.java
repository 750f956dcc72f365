package io.tieline.testkit.partition;

import static io.tieline.testkit.partition.ScriptedCluster.NULL;

import io.tieline.api.ViewDefinition;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The grid's values by their definitions, computed from all meters at each read. */
final class NaiveGrid {
  static final class Meter {
    final Map<Long, Reading> readingsBySequence = new HashMap<>();
    long sequence = -1;

    /** That of the newest reading with power, or last gasp. */
    long powerSequence = -1;

    long powerW;
    long voltageMv = NULL;
    long energyWh;
    long activityMs = Long.MIN_VALUE / 2;
    long reportedMs = Long.MIN_VALUE / 2;
    String feed = "";
    boolean rejectedInBatch;
    boolean rejectedAfterLastGasp;

    boolean showsLastGasp() {
      return voltageMv == 0 && Math.abs(powerW) <= 10;
    }

    long findNewestValue(int field, long defaultValue) {
      return readingsBySequence.values().stream()
          .filter(reading -> reading.fields().get(field) != NULL)
          .max(Comparator.comparingLong(Reading::sequence))
          .map(reading -> reading.fields().get(field))
          .orElse(defaultValue);
    }

    /** The timestamps count readings, so an earlier reading's voltage has an unknown age. */
    boolean hasCurrentVoltage() {
      return Objects.requireNonNull(readingsBySequence.get(sequence)).fields().get(1) != NULL;
    }
  }

  private final Map<String, ViewDefinition> views = new HashMap<>();
  private final Map<String, ViewDefinition> transformersByMeter = new HashMap<>();
  private final Map<String, Meter> meters = new HashMap<>();
  private final Map<ViewDefinition, Long> overloadCounts = new HashMap<>();

  NaiveGrid(List<ViewDefinition> definitions) {
    for (ViewDefinition view : definitions) {
      views.put(view.address().toString(), view);
      view.sourceIds().forEach(id -> transformersByMeter.put(id, view));
    }
  }

  Meter getMeter(String id) {
    return meters.computeIfAbsent(id, unused -> new Meter());
  }

  EventResult save(Reading reading, String feed, long nowMs) {
    Meter meter = getMeter(reading.id());
    Reading saved = meter.readingsBySequence.putIfAbsent(reading.sequence(), reading);
    if (saved != null) {
      meter.rejectedInBatch |= !saved.equals(reading);
      return saved.equals(reading) ? EventResult.DUPLICATE : EventResult.INVALID_FIELD;
    }
    boolean shown = reading.sequence() > meter.sequence;
    long powerW = reading.fields().get(0);
    boolean partial = powerW == NULL && reading.fields().get(1) != 0;
    boolean overtaken = !shown && !partial && reading.sequence() > meter.powerSequence;
    shown |= overtaken;
    if (shown && partial) {
      meter.sequence = reading.sequence();
      meter.rejectedAfterLastGasp |= meter.showsLastGasp();
      boolean joinsFeed =
          meter.powerSequence < 0 || (meter.feed.isEmpty() && meter.rejectedAfterLastGasp);
      meter.feed = joinsFeed ? feed : meter.feed;
    } else if (shown) {
      ViewDefinition transformer = Objects.requireNonNull(transformersByMeter.get(reading.id()));
      boolean wasOverloaded = isOverloaded(transformer);
      meter.sequence = Math.max(meter.sequence, reading.sequence());
      meter.powerSequence = reading.sequence();
      meter.activityMs = nowMs;
      meter.feed = feed;
      meter.powerW = powerW == NULL ? 0 : powerW;
      meter.rejectedAfterLastGasp =
          overtaken && reading.fields().get(1) == 0 && Math.abs(meter.powerW) <= 10;
      overloadCounts.merge(
          transformer, !wasOverloaded && isOverloaded(transformer) ? 1L : 0L, Long::sum);
    }
    meter.voltageMv = meter.findNewestValue(1, NULL);
    meter.voltageMv = meter.voltageMv == 0 && !meter.hasCurrentVoltage() ? NULL : meter.voltageMv;
    meter.energyWh = meter.findNewestValue(2, 0);
    if (shown || !meter.showsLastGasp()) {
      meter.reportedMs = nowMs;
    }
    return shown ? EventResult.SAVED : EventResult.SAVED_NOT_SHOWN;
  }

  /** A rejected reading counts as the last of its batch. */
  void finishBatch() {
    for (Meter meter : meters.values()) {
      meter.rejectedAfterLastGasp |= meter.rejectedInBatch && meter.showsLastGasp();
      meter.rejectedInBatch = false;
    }
  }

  Map<String, Long> computeValue(
      String address,
      Predicate<Meter> silent,
      Predicate<Meter> notReporting,
      Predicate<Meter> feedLost) {
    ViewDefinition view = Objects.requireNonNull(views.get(address));
    List<Meter> all = listMeters(view);
    Predicate<Meter> held = silent.or(feedLost).or(meter -> meter.rejectedAfterLastGasp);
    List<Meter> heldMeters = all.stream().filter(held).toList();
    List<Long> voltages =
        all.stream()
            .filter(held.negate().and(Meter::hasCurrentVoltage))
            .map(meter -> meter.voltageMv)
            .filter(voltage -> voltage > 0)
            .sorted()
            .toList();
    List<List<Meter>> inputs =
        view.inputs().isEmpty()
            ? all.stream().map(List::of).toList()
            : listInputs(view).stream().map(this::listMeters).toList();
    List<List<Meter>> staleInputs =
        inputs.stream()
            .filter(input -> 10 * input.stream().filter(feedLost).count() > input.size())
            .toList();
    Predicate<Meter> lastGasp = Meter::showsLastGasp;
    Predicate<Meter> dark =
        notReporting
            .and(feedLost.negate())
            .or(lastGasp.and(notReporting.or(feedLost).or(held.negate())));
    Map<String, Long> value = new HashMap<>();
    value.put("meter_count", (long) all.size());
    value.put("reading_count", sum(all, meter -> meter.readingsBySequence.size()));
    value.put("power_w", sum(all, meter -> meter.powerW));
    value.put("energy_wh", sum(all, meter -> meter.energyWh));
    value.put("silent_meter_count", all.stream().filter(silent).count());
    value.put("silent_power_w", sum(all, meter -> silent.test(meter) ? meter.powerW : 0));
    value.put("unreachable_meter_count", all.stream().filter(feedLost).count());
    value.put("deenergized_meter_count", sum(all, meter -> meter.voltageMv == 0 ? 1 : 0));
    value.put("dark_meter_count", all.stream().filter(dark).count());
    if (view.address().type().equals("transformer")) {
      value.put(
          "confirmed_dark_meter_count",
          all.stream().filter(dark.and(meter -> meter.voltageMv == 0)).count());
      value.put(
          "possibly_dark_meter_count",
          all.stream().filter(notReporting.and(dark.negate())).count());
    }
    value.put("min_voltage_mv", voltages.isEmpty() ? NULL : voltages.getFirst());
    value.put("max_voltage_mv", voltages.isEmpty() ? NULL : voltages.getLast());
    value.put(
        "overloaded_transformer_count",
        sum(listTransformers(view), transformer -> isOverloaded(transformer) ? 1 : 0));
    value.put(
        "overload_count",
        sum(listTransformers(view), transformer -> overloadCounts.getOrDefault(transformer, 0L)));
    value.put("stale_input_count", (long) staleInputs.size());
    value.put("stale_power_w", sum(staleInputs, input -> sum(input, meter -> meter.powerW)));
    value.put("held_meter_count", (long) heldMeters.size());
    value.put("held_power_w", sum(heldMeters, meter -> meter.powerW));
    value.put("held_positive_power_w", sum(heldMeters, meter -> Math.max(0, meter.powerW)));
    value.put("held_negative_power_w", sum(heldMeters, meter -> Math.min(0, meter.powerW)));
    return value;
  }

  private boolean isOverloaded(ViewDefinition transformer) {
    long ratingVa = transformer.parameters().getFirst();
    return ratingVa > 0 && Math.abs(sum(listMeters(transformer), meter -> meter.powerW)) > ratingVa;
  }

  private List<ViewDefinition> listInputs(ViewDefinition view) {
    return view.inputs().stream()
        .map(input -> Objects.requireNonNull(views.get(input.toString())))
        .toList();
  }

  private List<ViewDefinition> listTransformers(ViewDefinition view) {
    return view.address().type().equals("transformer")
        ? List.of(view)
        : listInputs(view).stream().flatMap(input -> listTransformers(input).stream()).toList();
  }

  private List<Meter> listMeters(ViewDefinition view) {
    return listTransformers(view).stream()
        .flatMap(transformer -> transformer.sourceIds().stream())
        .map(this::getMeter)
        .toList();
  }

  private static <T> long sum(List<T> elements, ToLongFunction<T> function) {
    return elements.stream().mapToLong(function).sum();
  }
}
