package io.tieline.testkit.partition;

import static io.tieline.api.Aggregation.DERIVED;
import static io.tieline.api.Aggregation.MINIMUM;
import static io.tieline.api.Aggregation.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.Accumulator;
import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.ActorType;
import io.tieline.api.Aggregation;
import io.tieline.api.Application;
import io.tieline.api.Event;
import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.api.Graph;
import io.tieline.api.Input;
import io.tieline.api.LinkPriority;
import io.tieline.api.MutableRow;
import io.tieline.api.Row;
import io.tieline.api.SourceType;
import io.tieline.api.ViewDefinition;
import io.tieline.api.ViewType;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Results and views are the same whether events come singly, in unsorted or in sorted batches. */
class BatchSizeTest {
  private static final int VIEW_COUNT = 100;
  private static final int SENSORS_PER_VIEW = 5;

  @ParameterizedTest
  @ValueSource(ints = {VIEW_COUNT - 1, 700, 6_000})
  void batchSizeChangesNoResultAndNoView(int batchSize) {
    List<Reading> readings = orderLookupsLast(createReadings(), batchSize);
    List<Object> outcome = applyReadings(readings, batchSize);
    assertThat(outcome)
        .isEqualTo(applyReadings(readings, 1))
        .contains(
            EventResult.DUPLICATE,
            EventResult.SEQUENCE_CONFLICT,
            EventResult.INVALID_FIELD,
            EventResult.IMPLAUSIBLE_VALUE);
  }

  /** Late events may be applied in another order, on which the other fields of the views depend. */
  @ParameterizedTest
  @ValueSource(ints = {VIEW_COUNT - 1, 6_000})
  void lookupsWithinABatchChangeNoResult(int batchSize) {
    List<Reading> readings = createReadings();

    assertThat(applyReadings(readings, batchSize).subList(0, readings.size()))
        .isEqualTo(applyReadings(readings, 1).subList(0, readings.size()));
  }

  /** The values need six bytes, and some are absent, invalid, implausible, late or repeated. */
  private static List<Reading> createReadings() {
    SplittableRandom random = new SplittableRandom(1);
    long[] sequences = new long[VIEW_COUNT * SENSORS_PER_VIEW];
    List<Reading> readings = new ArrayList<>();
    while (readings.size() < 12_000) {
      int sensor = random.nextInt(sequences.length);
      long sequence = ++sequences[sensor] + (random.nextInt(20) == 0 ? random.nextInt(5) : 2);
      long level = random.nextInt(50) == 0 ? ActorSchema.NULL : random.nextLong(-1, 200) << 36;
      readings.add(new Reading("S" + sensor, 0, sequence, sequence, List.of(level)));
      if (readings.size() % 50 == 0) {
        readings.add(readings.get(readings.size() / 2));
      }
    }
    return readings;
  }

  /** Moves the readings that need a look-up to the end of their batch, where they are applied. */
  private static List<Reading> orderLookupsLast(List<Reading> readings, int batchSize) {
    Map<String, Long> maxSequences = new HashMap<>();
    List<Reading> ordered = new ArrayList<>();
    for (List<Reading> batch :
        readings.stream().gather(Gatherers.windowFixed(batchSize)).toList()) {
      List<Reading> lookups = new ArrayList<>();
      for (Reading reading : batch) {
        long level = reading.fields().getFirst();
        boolean higher = reading.sequence() > maxSequences.getOrDefault(reading.id(), -1L);
        (higher ? ordered : lookups).add(reading);
        if (higher
            && (level >= 0 || level == ActorSchema.NULL)
            && level >> 36 != reading.sequence()) {
          maxSequences.put(reading.id(), reading.sequence());
        }
      }
      ordered.addAll(lookups);
    }
    return ordered;
  }

  private static List<Object> applyReadings(List<Reading> readings, int batchSize) {
    ScriptedCluster cluster = new ScriptedCluster(new SensorApplication(), 1);
    List<ViewDefinition> views =
        IntStream.range(0, VIEW_COUNT).mapToObj(BatchSizeTest::createView).toList();
    cluster.define(List.of(views));
    List<Object> outcome = new ArrayList<>();
    readings.stream()
        .gather(Gatherers.windowFixed(batchSize))
        .forEach(batch -> outcome.addAll(cluster.save("", batch)));
    views.forEach(view -> outcome.add(cluster.read(view.address().toString()).value()));
    return outcome;
  }

  private static ViewDefinition createView(int number) {
    List<String> sensors =
        IntStream.range(0, SENSORS_PER_VIEW)
            .mapToObj(index -> "S" + (index * VIEW_COUNT + number))
            .toList();
    ActorAddress address = new ActorAddress(number % 30 == 0 ? "hall" : "room", "V" + number);
    return new ViewDefinition(
        address, "site", List.of(), List.of(), "sensor", sensors, List.of(), Map.of());
  }

  private static final class SensorApplication implements Application {
    @Override
    public String getName() {
      return "sensors";
    }

    @Override
    public List<ActorType> createTypes(Map<String, String> settings) {
      return List.of(
          new SensorType(),
          new LevelType("room", List.of(SUM, MINIMUM, DERIVED)),
          new LevelType("hall", List.of(DERIVED, SUM, MINIMUM)));
    }

    @Override
    public Graph readTopology(Path file, List<String> sites, Map<String, String> settings) {
      throw new IllegalArgumentException("this application has no topology file");
    }
  }

  private static final class SensorType implements SourceType {
    @Override
    public ActorSchema getSchema() {
      EventSchema events =
          new EventSchema("levels", "id", List.of(new EventField("level", false, 0, 1L << 50)));
      return new ActorSchema("sensor", List.of("level", "hash"), LinkPriority.LOW, false, events);
    }

    @Override
    public boolean isPlausible(Event event, Row row, Row viewParameters) {
      return event.get(0) >> 36 != event.getSequence();
    }

    @Override
    public void applyEvent(Event event, MutableRow row) {
      row.set(0, event.get(0));
      applyLateEvent(event, row);
    }

    @Override
    public void applyLateEvent(Event event, MutableRow row) {
      row.set(1, 31 * row.get(1) + event.getSequence());
    }
  }

  private record LevelType(String name, List<Aggregation> getAggregations) implements ViewType {
    @Override
    public ActorSchema getSchema() {
      return new ActorSchema(name, List.of("a", "b", "c"), LinkPriority.NORMAL, false, null);
    }

    @Override
    public void addInput(Input input, Accumulator accumulator) {
      accumulator.addToMinimum(getAggregations.indexOf(MINIMUM), input.get(0));
      accumulator.addToSum(getAggregations.indexOf(SUM), input.get(1));
    }

    @Override
    public void deriveFields(MutableRow row, Row parameters) {
      row.set(getAggregations.indexOf(DERIVED), 31 * (row.get(0) + row.get(1) + row.get(2)));
    }
  }
}
