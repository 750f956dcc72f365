package io.tieline.testkit.upgrade;

import static io.tieline.api.ActorSchema.NULL;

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
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Sensors that add up {@code factor} times their amounts. Site {@code a} has {@code sensor/a},
 * {@code group/a} and {@code total/all}; site {@code b} has {@code sensor/b} and {@code group/b}.
 *
 * @param extended whether every type and the event have an appended field, and the type {@code
 *     report} exists
 */
record SensorApplication(int factor, boolean extended, Defect defect) implements Application {
  /** The value for which a defective method throws. */
  static final long FAILING_VALUE = 1_000;

  /** The method that throws. */
  enum Defect {
    NONE,
    APPLY_EVENT,
    STACK_OVERFLOW,
    ADD_INPUT,
    /** Only for an input that is a view. */
    ADD_VIEW_INPUT,
    IS_DEGRADED,
    INITIALIZE_ROW,
    IS_PLAUSIBLE,

    /** {@code createTypes} throws unless the setting {@code scale} is present. */
    REQUIRED_SCALE,

    /** Nothing throws, but each instance of the sensor type computes other rows. */
    NONDETERMINISTIC
  }

  @Override
  public String getName() {
    return "sensors";
  }

  @Override
  public String getVersion() {
    return factor + "-" + extended + "-" + defect;
  }

  @Override
  public List<ActorType> createTypes(Map<String, String> settings) {
    List<String> keys = extended || factor > 1 ? List.of("scale", "unit") : List.of("scale");
    if (!keys.containsAll(settings.keySet())) {
      throw new IllegalArgumentException("unknown setting in " + settings.keySet());
    }
    if (defect == Defect.REQUIRED_SCALE && !settings.containsKey("scale")) {
      throw new IllegalArgumentException("scale is required, got " + settings.keySet());
    }
    long scale = Long.parseLong(settings.getOrDefault("scale", "1"));
    if (scale > 10L * factor) {
      throw new IllegalArgumentException("scale must be at most 10 times the factor, got " + scale);
    }
    List<ActorType> types =
        List.of(new Sensor(), new Sum("group", scale), new Sum("total", 1), new Sum("report", 1));
    return dropAppended(types);
  }

  @Override
  public Graph readTopology(Path file, List<String> sites, Map<String, String> settings) {
    return createGraph();
  }

  Graph createGraph() {
    List<ViewDefinition> views = new ArrayList<>();
    for (String site : List.of("a", "b")) {
      views.add(
          new ViewDefinition(
              new ActorAddress("group", site),
              site,
              List.of(),
              List.of(),
              "sensor",
              List.of(site),
              List.of(),
              Map.of()));
    }
    List<ActorAddress> groups = views.stream().map(ViewDefinition::address).toList();
    for (String type : dropAppended(List.of("total", "report"))) {
      views.add(
          new ViewDefinition(
              new ActorAddress(type, "all"),
              "a",
              List.of(),
              List.of(),
              "",
              List.of(),
              groups,
              Map.of()));
    }
    return new Graph(views);
  }

  private <T> List<T> dropAppended(List<T> items) {
    return extended ? items : items.subList(0, items.size() - 1);
  }

  private void checkValue(Defect method, long value) {
    if (defect == method && value >= FAILING_VALUE) {
      throw new IllegalArgumentException("defect in\n" + method);
    }
  }

  private static long countDown(long depth) {
    return depth == 0 ? 0 : 1 + countDown(depth - 1);
  }

  private final class Sensor implements SourceType {
    private final ActorSchema schema =
        new ActorSchema(
            "sensor",
            dropAppended(List.of("amount", "level")),
            LinkPriority.LOW,
            false,
            new EventSchema(
                "samples",
                "sensor_id",
                dropAppended(
                    List.of(
                        new EventField("amount", true, 0, 10_000),
                        new EventField("level", false, 0, 100)))));

    @Override
    public ActorSchema getSchema() {
      return schema;
    }

    @Override
    public void initializeRow(MutableRow row) {
      checkValue(Defect.INITIALIZE_ROW, FAILING_VALUE);
      if (extended) {
        row.set(1, NULL);
      }
    }

    /** Each {@code factor} rejects another amount. */
    @Override
    public boolean isPlausible(Event event, Row row, Row viewParameters) {
      checkValue(Defect.IS_PLAUSIBLE, event.get(0));
      return event.get(0) != 100L * factor;
    }

    @Override
    public void applyEvent(Event event, MutableRow row) {
      row.set(0, row.get(0) + factor * event.get(0));
      checkValue(Defect.APPLY_EVENT, event.get(0));
      if (defect == Defect.NONDETERMINISTIC) {
        row.set(0, System.identityHashCode(this));
      }
      if (defect == Defect.STACK_OVERFLOW && event.get(0) == FAILING_VALUE) {
        row.set(0, countDown(Long.MAX_VALUE));
      }
      if (extended) {
        row.set(1, event.get(1));
      }
    }

    @Override
    public void applyLateEvent(Event event, MutableRow row) {
      applyEvent(event, row);
    }
  }

  private final class Sum implements ViewType {
    private final ActorSchema schema;
    private final long scale;

    Sum(String name, long scale) {
      schema =
          new ActorSchema(
              name,
              dropAppended(List.of("amount", "silent_count", "min_level")),
              LinkPriority.LOW,
              false,
              null);
      this.scale = scale;
    }

    @Override
    public ActorSchema getSchema() {
      return schema;
    }

    @Override
    public List<Aggregation> getAggregations() {
      return dropAppended(List.of(Aggregation.SUM, Aggregation.SUM, Aggregation.MINIMUM));
    }

    @Override
    public void addInput(Input input, Accumulator accumulator) {
      checkValue(Defect.ADD_INPUT, input.get(0));
      checkValue(Defect.ADD_VIEW_INPUT, input.getSchema().isSource() ? 0 : input.get(0));
      accumulator.addToSum(0, scale * input.get(0));
      accumulator.addToSum(1, input.isSilent() ? 1 : 0);
      if (extended) {
        accumulator.addToMinimum(2, input.get(input.getSchema().isSource() ? 1 : 2));
      }
    }

    @Override
    public boolean isDegraded(Row row) {
      checkValue(Defect.IS_DEGRADED, row.get(0));
      return false;
    }
  }
}
