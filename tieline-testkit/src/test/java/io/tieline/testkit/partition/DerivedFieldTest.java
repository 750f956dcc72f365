package io.tieline.testkit.partition;

import static io.tieline.api.Aggregation.DERIVED;
import static io.tieline.api.Aggregation.MAXIMUM;
import static io.tieline.testkit.partition.ScriptedCluster.createView;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Derived fields that record every call and read an extreme, on views of sources and on a view of
 * views. Any difference between the calls on an owner and on a follower shows in their snapshots.
 */
class DerivedFieldTest {
  private static final int SENSOR_COUNT = 12;

  private static ScriptedCluster createCluster(long inheritedFieldMask) {
    ScriptedCluster cluster = new ScriptedCluster(new SensorApplication(inheritedFieldMask), 1);
    cluster.define(
        List.of(List.of(createRoom(0), createRoom(1), createView("floor/F", "room/0", "room/1"))));
    return cluster;
  }

  @ParameterizedTest
  @ValueSource(longs = {0b10, 0b1000})
  void derivedOrUnknownFieldCannotBeInherited(long inheritedFieldMask) {
    assertThatThrownBy(() -> createCluster(inheritedFieldMask))
        .hasMessageContaining("of type floor has a field that is derived or does not exist");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void replicasAgreeOnDerivedFieldsAcrossFailoversAndSnapshots(long inheritedFieldMask) {
    ScriptedCluster cluster = createCluster(inheritedFieldMask);
    ScriptedPartition partition = cluster.getPartition(0);
    SplittableRandom random = new SplittableRandom(1);
    long[] levels = new long[SENSOR_COUNT];
    long highestLevel = 0;
    for (int sequence = 0; sequence < 5_000; sequence++) {
      int sensor = random.nextInt(SENSOR_COUNT);
      levels[sensor] = random.nextInt(100 + sequence);
      highestLevel = Math.max(highestLevel, levels[sensor]);
      cluster.submit(
          0,
          "",
          false,
          List.of(new Reading("S" + sensor, 0, sequence, sequence, List.of(levels[sensor]))));
      // Several entries are in flight at a time.
      if (random.nextInt(4) > 0) {
        continue;
      }
      partition.commitProposals();
      assertThat(cluster.read("floor/F").value())
          .containsEntry("level", Arrays.stream(levels).max().orElseThrow())
          .containsEntry("highest_level", highestLevel);
      switch (random.nextInt(60)) {
        case 0 -> partition.restartFollowerFromSnapshot();
        case 1 ->
            assertThat(partition.writeFollowerSnapshot())
                .isEqualTo(partition.writeLeaderSnapshot());
        case 2 -> {
          partition.failOver();
          cluster.runForMs(20);
        }
        case 3 -> {
          partition.reelectLeader();
          cluster.runForMs(20);
          assertThat(partition.writeFollowerSnapshot()).isEqualTo(partition.writeLeaderSnapshot());
        }
        default -> {}
      }
    }
  }

  private static ViewDefinition createRoom(int number) {
    List<String> sensors =
        IntStream.range(0, SENSOR_COUNT)
            .filter(sensor -> sensor % 2 == number)
            .mapToObj(sensor -> "S" + sensor)
            .toList();
    return new ViewDefinition(
        new ActorAddress("room", "" + number),
        "site",
        List.of(),
        List.of(),
        "sensor",
        sensors,
        List.of(),
        Map.of());
  }

  /** {@code inheritedFieldMask} is that of the floor. */
  private record SensorApplication(long inheritedFieldMask) implements Application {
    @Override
    public String getName() {
      return "sensors";
    }

    @Override
    public List<ActorType> createTypes(Map<String, String> settings) {
      return List.of(
          new SensorType(), new LevelType("room", 0), new LevelType("floor", inheritedFieldMask));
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
          new EventSchema("levels", "id", List.of(new EventField("level", true, 0, 1_000_000)));
      return new ActorSchema("sensor", List.of("level"), LinkPriority.LOW, false, events);
    }

    @Override
    public void applyEvent(Event event, MutableRow row) {
      row.set(0, event.get(0));
    }

    @Override
    public void applyLateEvent(Event event, MutableRow row) {}
  }

  private record LevelType(String name, long inheritedFieldMask) implements ViewType {
    private static final int LEVEL = 0;
    private static final int HIGHEST_LEVEL = 1;
    private static final int HISTORY_HASH = 2;

    @Override
    public ActorSchema getSchema() {
      return new ActorSchema(
          name,
          List.of("level", "highest_level", "history_hash"),
          LinkPriority.NORMAL,
          false,
          null);
    }

    @Override
    public List<Aggregation> getAggregations() {
      return List.of(MAXIMUM, DERIVED, DERIVED);
    }

    @Override
    public long getInheritedFieldMask() {
      return inheritedFieldMask;
    }

    @Override
    public void addInput(Input input, Accumulator accumulator) {
      if (inheritedFieldMask == 0) {
        accumulator.addToMaximum(LEVEL, input.get(input.getSchema().fields().indexOf("level")));
      }
    }

    @Override
    public void deriveFields(MutableRow row, Row parameters) {
      row.set(HIGHEST_LEVEL, Math.max(row.get(HIGHEST_LEVEL), row.get(LEVEL)));
      row.set(HISTORY_HASH, 31 * row.get(HISTORY_HASH) + row.get(LEVEL) + 1);
    }
  }
}
