package io.tieline.api;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A named selection of the views of one type that link sources, or of their sources. Owners
 * evaluate it for each request, so it adds no work to an event.
 *
 * @param name the last segment of {@code /v1/queries/NAME}; unique in the application
 * @param viewFilter selects views. The sources of other views are not read
 * @param sourceFilter selects among the sources of the selected views; null lists the views
 * @param severity orders the matches, highest first. It is part of a page's cursor, so it must not
 *     depend on the times of a {@link QueryRow}, which vary slightly between requests
 * @param sinceUnixMs when the actor began to match, or {@link ActorSchema#NULL} if that is unknown
 * @param groupFilter gets the type and row of each parent with several inputs in a view's
 *     partition. If it accepts one, that parent's first input stands for all of them: it is listed
 *     before any other match, with the parent. Null lists every view
 */
public record Query(
    String name,
    Predicate<Row> viewFilter,
    @Nullable Predicate<Input> sourceFilter,
    ToLongFunction<QueryRow> severity,
    ToLongFunction<QueryRow> sinceUnixMs,
    List<Column> columns,
    @Nullable BiPredicate<String, Row> groupFilter) {
  /** One member of a match's {@code value}: an integer, or else a boolean that is false for 0. */
  public record Column(String name, ToLongFunction<QueryRow> value, boolean isBoolean) {
    public Column(String name, ToLongFunction<QueryRow> value) {
      this(name, value, false);
    }

    public static Column createBoolean(String name, Predicate<QueryRow> value) {
      return new Column(name, row -> value.test(row) ? 1 : 0, true);
    }
  }

  public Query {
    columns = List.copyOf(columns);
  }

  public Query(
      String name,
      Predicate<Row> viewFilter,
      @Nullable Predicate<Input> sourceFilter,
      ToLongFunction<QueryRow> severity,
      ToLongFunction<QueryRow> sinceUnixMs,
      List<Column> columns) {
    this(name, viewFilter, sourceFilter, severity, sinceUnixMs, columns, null);
  }

  public List<String> listColumnNames() {
    return columns.stream().map(Column::name).toList();
  }
}
