package io.tieline.api;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A state of a view or of its sources. The owner logs the event {@code NAME_start} when an actor
 * enters it, and {@code NAME_end} when the actor leaves it or is removed.
 *
 * @param triggerFields the view's fields whose changes cause an evaluation. One of them must change
 *     whenever the result of a test does
 * @param sourceTest null if sources have no such events. It runs before and after each of a
 *     source's events, so it must be cheap. A source behind a lost feed changes its state only by
 *     an event, and is shown to the test as reachable
 * @param viewTest null if the view has no such events
 * @param reportedFields the view's fields that its events carry
 */
public record Condition(
    String name,
    List<Integer> triggerFields,
    @Nullable Predicate<Input> sourceTest,
    @Nullable Predicate<ViewRow> viewTest,
    List<Integer> reportedFields) {
  private static final int MAX_NAME_LENGTH = 48;
  private static final int MAX_REPORTED_FIELD_COUNT = 8;

  /** The row of the view that is tested. */
  public interface ViewRow extends Row {
    /** Returns one of the {@link ViewDefinition#parameters}. */
    long getParameter(int index);

    /** Returns the number of the view's sources that are in the condition. */
    int getMatchingSourceCount();
  }

  public Condition {
    if (!name.matches("[a-z][a-z0-9_]*") || name.length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "name must be lower snake case of at most "
              + MAX_NAME_LENGTH
              + " characters, got '"
              + name
              + "'");
    }
    if (triggerFields.isEmpty() || reportedFields.size() > MAX_REPORTED_FIELD_COUNT) {
      throw new IllegalArgumentException(
          "the condition "
              + name
              + " needs at least 1 of triggerFields, and at most "
              + MAX_REPORTED_FIELD_COUNT
              + " reportedFields");
    }
    triggerFields = List.copyOf(triggerFields);
    reportedFields = List.copyOf(reportedFields);
  }
}
