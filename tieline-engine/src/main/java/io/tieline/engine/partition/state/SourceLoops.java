package io.tieline.engine.partition.state;

import io.tieline.api.Input;
import io.tieline.api.SourceType;
import io.tieline.api.ViewType;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The loops that call the application for each reading. Stateless.
 *
 * <p>Each {@link Shape} gets its own copy of {@link SourceLoopTemplate} as a hidden class. There
 * its strides and masks are constants, and each call site sees one receiver class, so the compiler
 * inlines the application and removes the flyweights and their checks. Partitions share the copies.
 */
abstract class SourceLoops {
  /** What is constant for the sources of one type that belong to views of one type. */
  record Shape(
      String sourceClassName,
      String viewClassName,
      int eventFieldCount,
      int sourceStride,
      int viewStride,
      int extremeCapacity,
      ViewAccumulator.Masks masks) {}

  private static final Map<Shape, SourceLoops> LOOPS_BY_SHAPE = new ConcurrentHashMap<>();

  static SourceLoops getInstance(ActorGraph graph, int sourceTypeIndex, int viewTypeIndex) {
    ViewLayout layout = graph.types.getLayout(viewTypeIndex);
    Shape shape =
        new Shape(
            graph.types.getSourceType(sourceTypeIndex).getClass().getName(),
            layout.type().getClass().getName(),
            graph.types.getEventFieldCount(sourceTypeIndex),
            graph.getSources().stride,
            graph.getViews().stride,
            graph.getViews().extremeCapacity,
            layout.masks());
    return LOOPS_BY_SHAPE.computeIfAbsent(shape, SourceLoops::defineCopy);
  }

  private static SourceLoops defineCopy(Shape shape) {
    try (InputStream template = SourceLoops.class.getResourceAsStream("SourceLoopTemplate.class")) {
      byte[] bytes = Objects.requireNonNull(template).readAllBytes();
      return (SourceLoops)
          MethodHandles.lookup()
              .defineHiddenClassWithClassData(bytes, shape, true)
              .lookupClass()
              .getDeclaredConstructor()
              .newInstance();
    } catch (IOException | ReflectiveOperationException exception) {
      throw new LinkageError("cannot define the loops for " + shape, exception);
    }
  }

  /**
   * Applies a range of a stage's {@code values} as newest events. Their sources must be live, and
   * their views dirty and of this shape's type.
   *
   * @return {@code end}, or the index of the last applied event if its source has passed {@code
   *     stopTest} before or after it, or that test has thrown
   */
  abstract int applyEvents(
      ActorGraph graph,
      SourceType sourceType,
      ViewType viewType,
      Predicate<Input> stopTest,
      long[] values,
      int start,
      int end,
      long version);

  /**
   * Adds a source with any status to its dirty view, or retracts it. It leaves out the view's count
   * of sources, which no event changes.
   */
  abstract void addSource(
      ActorGraph graph,
      SourceType sourceType,
      ViewType viewType,
      int handle,
      int sign,
      boolean derivesFields);

  /** Applies an event to a retracted source, and returns whether that then shows a known zero. */
  abstract boolean applyEvent(
      long[] rows, SourceType sourceType, int handle, long[] values, int index, boolean shown);

  /**
   * Adds the sources from {@code firstHandle} on to the extremes of {@code view}. Returns {@code
   * endHandle}, or the first source that is silent, held or of another type than the first.
   */
  abstract int addToExtremes(
      ActorGraph graph,
      SourceType sourceType,
      ViewType viewType,
      int view,
      int firstHandle,
      int endHandle);
}
