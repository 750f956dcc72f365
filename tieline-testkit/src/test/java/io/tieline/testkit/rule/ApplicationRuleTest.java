package io.tieline.testkit.rule;

import static io.tieline.testkit.rule.RuleFixture.REGION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.Accumulator;
import io.tieline.api.ActorSchema;
import io.tieline.api.ActorType;
import io.tieline.api.Aggregation;
import io.tieline.api.Application;
import io.tieline.api.Event;
import io.tieline.api.Graph;
import io.tieline.api.HeldSums;
import io.tieline.api.Input;
import io.tieline.api.MutableRow;
import io.tieline.api.SourceType;
import io.tieline.api.ViewType;
import io.tieline.grid.GridApplication;
import io.tieline.testkit.rule.RuleFixture.Gateway;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Rules of an application whose sources report only changes, and whose views inherit no field. */
class ApplicationRuleTest {
  private record LevelType(ActorSchema getSchema) implements SourceType {
    @Override
    public void applyEvent(Event event, MutableRow row) {
      row.set(0, event.get(0));
    }

    @Override
    public void applyLateEvent(Event event, MutableRow row) {}
  }

  /** Sums its sources, and twice its linked views. */
  private record TotalType(ActorSchema getSchema) implements ViewType {
    private static final List<String> FIELDS = List.of("total", "held_positive", "held_negative");
    private static final HeldSums HELD_SUMS = new HeldSums(0, 1, 2);

    @Override
    public List<Aggregation> getAggregations() {
      return Collections.nCopies(FIELDS.size(), Aggregation.SUM);
    }

    @Override
    public List<HeldSums> getHeldSums() {
      return List.of(HELD_SUMS);
    }

    @Override
    public void addInput(Input input, Accumulator accumulator) {
      if (input.getSchema().isSource()) {
        accumulator.addToSum(0, input.get(0));
        HELD_SUMS.addHeldValue(accumulator, input.isHeld() ? input.get(0) : 0);
        return;
      }
      for (int field = 0; field < FIELDS.size(); field++) {
        accumulator.addToSum(field, 2 * input.get(field));
      }
    }
  }

  private static final class LevelApplication implements Application {
    @Override
    public String getName() {
      return "levels";
    }

    @Override
    public List<ActorType> createTypes(Map<String, String> settings) {
      return new GridApplication()
          .createTypes(settings).stream()
              .map(ActorType::getSchema)
              .<ActorType>map(schema ->
                  schema.isSource()
                      ? new LevelType(schema)
                      : new TotalType(
                          new ActorSchema(
                              schema.name(),
                              TotalType.FIELDS,
                              schema.priority(),
                              schema.pinned(),
                              null)))
              .toList();
    }

    @Override
    public Graph readTopology(Path file, List<String> sites, Map<String, String> settings) {
      throw new UnsupportedOperationException("the fixture builds the graph");
    }
  }

  private final RuleFixture fixture = new RuleFixture(new LevelApplication());

  @Test
  void anIdleSourceWithoutAFeedNeedsNoConfirmation() {
    fixture.applyRule(REGION, "total", 1_000, 800, 10_000);
    fixture.startGateway(39, 40, 600, "").stopAfterReading(600);
    assertThat(fixture.waitForCommand()).isBetween(10_000L, 11_200L);
  }

  @Test
  void aFeedConfirmsItsIdleSources() {
    fixture.startGateway(0, 1, 450, "");
    Gateway gateway = fixture.startGateway(39, 40, 0, "feed");
    fixture.applyRule(REGION, "total", 1_000, 800, 3_000);
    gateway.powerW = 300;
    fixture.runFor(200);
    gateway.heartbeatsOnly = true;
    fixture.runFor(2_700);
    gateway.running = false;
    fixture.runFor(10_000);
    assertThat(fixture.commands).isEmpty();
    gateway.running = true;
    assertThat(fixture.waitForCommand()).isBetween(3_000L, 5_000L);
  }
}
