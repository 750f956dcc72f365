import io.tieline.api.*;
import java.nio.file.Path;
import java.util.*;

/** Gates below garages, which two zones share, and a city. sample_application.py sets the constants. */
public final class SampleApplication implements Application {
  static final boolean SHARED_GARAGE = false;
  static final boolean PINNED_GATES = false;
  static final boolean APPENDED_FIELD = false;

  record Gate() implements SourceType {
    public ActorSchema getSchema() {
      return new ActorSchema("gate", List.of("car_count"), LinkPriority.LOW, PINNED_GATES,
          new EventSchema("passages", "gate_id", List.of(new EventField("car_change", true, -1000, 1000))));
    }

    public void applyEvent(Event event, MutableRow row) {
      row.set(0, row.get(0) + event.get(0));
    }

    public void applyLateEvent(Event event, MutableRow row) {
      applyEvent(event, row);
    }
  }

  record SumView(String name, boolean pinned) implements ViewType {
    public ActorSchema getSchema() {
      List<String> fields = APPENDED_FIELD ? List.of("car_count", "input_count") : List.of("car_count");
      return new ActorSchema(name, fields, pinned ? LinkPriority.HIGH : LinkPriority.NORMAL, pinned, null);
    }

    public List<Aggregation> getAggregations() {
      return Collections.nCopies(APPENDED_FIELD ? 2 : 1, Aggregation.SUM);
    }

    public void addInput(Input input, Accumulator accumulator) {
      accumulator.addToSum(0, input.get(0));
      if (APPENDED_FIELD) {
        accumulator.addToSum(1, 1);
      }
    }

    public List<Query> getQueries() {
      return name.equals("garage")
          ? List.of(new Query("garages", row -> true, null, row -> 0, row -> ActorSchema.NULL, List.of()))
          : List.of();
    }
  }

  public String getName() {
    return "sample";
  }

  public List<ActorType> createTypes(Map<String, String> settings) {
    return List.of(new Gate(), new SumView("garage", false), new SumView("zone", true), new SumView("city", true));
  }

  private static ViewDefinition createView(String address, String site, String gateId, String... inputs) {
    return new ViewDefinition(ActorAddress.parse(address), site, List.of(address), List.of(),
        gateId.isEmpty() ? "" : "gate", gateId.isEmpty() ? List.of() : List.of(gateId),
        Arrays.stream(inputs).map(ActorAddress::parse).toList(), Map.of());
  }

  public Graph readTopology(Path file, List<String> sites, Map<String, String> settings) {
    return new Graph(List.of(
        createView("garage/G1", "a", "g1"),
        createView("garage/G2", "b", "g2"),
        createView("zone/Z1", "a", "", "garage/G1"),
        SHARED_GARAGE ? createView("zone/Z2", "b", "", "garage/G1", "garage/G2") : createView("zone/Z2", "b", "", "garage/G2"),
        createView("city/C", "a", "", "zone/Z1", "zone/Z2")));
  }
}
