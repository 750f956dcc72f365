package io.tieline.grid.actors;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.grid.actors.GridViewType.DEENERGIZED_METER_COUNT;
import static io.tieline.grid.actors.GridViewType.HELD_METER_COUNT;
import static io.tieline.grid.actors.GridViewType.HELD_POWER_W;
import static io.tieline.grid.actors.GridViewType.METER_COUNT;
import static io.tieline.grid.actors.GridViewType.OVERLOADED_TRANSFORMER_COUNT;
import static io.tieline.grid.actors.GridViewType.POWER_W;
import static io.tieline.grid.actors.GridViewType.UNREACHABLE_METER_COUNT;

import io.tieline.api.Input;
import io.tieline.api.Query;
import io.tieline.api.Query.Column;
import io.tieline.api.QueryRow;
import io.tieline.api.Row;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The lists of transformers and meters that a dispatcher asks for. */
final class GridQueries {
  private static final List<Column> TRANSFORMER_COLUMNS =
      List.of(
          createViewColumn(POWER_W),
          new Column("rating_va", GridQueries::getRatingVa),
          new Column("load_percent", transformer -> computeLoad(transformer, 100)),
          createViewColumn(METER_COUNT),
          createViewColumn(DEENERGIZED_METER_COUNT),
          createViewColumn(UNREACHABLE_METER_COUNT),
          createViewColumn(HELD_METER_COUNT),
          createViewColumn(HELD_POWER_W));

  private static final List<Column> METER_COLUMNS =
      List.of(
          new Column("power_w", meter -> meter.get(MeterType.POWER_W)),
          new Column("voltage_mv", meter -> meter.get(MeterType.VOLTAGE_MV)));

  private static final List<Column> OUTAGE_COLUMNS =
      Stream.concat(
              Stream.of(
                  createViewColumn(GridViewType.DARK_METER_COUNT),
                  Column.createBoolean("is_partial", row -> !TransformerType.isTotalOutage(row)),
                  Column.createBoolean(
                      "is_confirmed",
                      row -> row.get(TransformerType.CONFIRMED_DARK_METER_COUNT) > 0)),
              TRANSFORMER_COLUMNS.stream())
          .toList();

  private GridQueries() {}

  static List<Query> createQueries(Predicate<Row> outageFilter) {
    return List.of(
        new Query(
            "outages",
            outageFilter,
            null,
            TransformerType::countPossiblyDarkMeters,
            GridQueries::computeOutageStartMs,
            OUTAGE_COLUMNS),
        new Query(
            "grouped_outages",
            outageFilter,
            null,
            TransformerType::countPossiblyDarkMeters,
            GridQueries::computeOutageStartMs,
            OUTAGE_COLUMNS,
            (type, area) ->
                type.equals(GridTypes.SUBSTATION) && TransformerType.isTotalOutage(area)),
        new Query(
            "overloads",
            transformer ->
                transformer.get(OVERLOADED_TRANSFORMER_COUNT) > 0
                    && !TransformerType.isTotalOutage(transformer),
            null,
            transformer -> computeLoad(transformer, 1_000_000),
            transformer -> getTimeMs(transformer, TransformerType.OVERLOAD_START_UNIX_MS),
            TRANSFORMER_COLUMNS),
        new Query(
            "unreachable_transformers",
            transformer -> transformer.get(UNREACHABLE_METER_COUNT) > 0,
            null,
            transformer -> transformer.get(UNREACHABLE_METER_COUNT),
            QueryRow::getFeedLossUnixMs,
            TRANSFORMER_COLUMNS),
        new Query(
            "missing_meters",
            transformer -> transformer.get(HELD_METER_COUNT) > 0,
            Input::isHeld,
            meter -> hasReported(meter) ? Math.abs(meter.get(MeterType.POWER_W)) : -1,
            meter -> hasReported(meter) ? meter.getLastEventUnixMs() : NULL,
            METER_COLUMNS),
        new Query("transformers", row -> true, null, row -> 0, row -> NULL, TRANSFORMER_COLUMNS),
        new Query("meters", row -> true, meter -> true, row -> 0, row -> NULL, METER_COLUMNS));
  }

  private static Column createViewColumn(int field) {
    return new Column(GridViewType.FIELDS.get(field), row -> row.get(field));
  }

  private static boolean hasReported(QueryRow meter) {
    return meter.get(MeterType.POWER_W) != NULL;
  }

  private static long getRatingVa(QueryRow transformer) {
    long ratingVa = transformer.getParameter(TransformerType.RATING_VA);
    return ratingVa > 0 ? ratingVa : NULL;
  }

  /** Returns the load, with the rating as {@code scale}. Rounding up keeps an overload above it. */
  private static long computeLoad(QueryRow transformer, double scale) {
    long ratingVa = getRatingVa(transformer);
    return ratingVa == NULL
        ? NULL
        : (long) Math.ceil(scale * Math.abs((double) transformer.get(POWER_W)) / ratingVa);
  }

  private static long getTimeMs(QueryRow transformer, int field) {
    return transformer.get(field) == 0 ? NULL : transformer.get(field);
  }

  /**
   * Silence is detected one timeout after the last reading, while meters that keep reporting 0 V
   * have readings after the detection. The earlier time is the start in both cases.
   */
  private static long computeOutageStartMs(QueryRow transformer) {
    if (transformer.get(GridViewType.READING_COUNT) == 0) {
      return NULL;
    }
    return TransformerType.isTotalOutage(transformer)
        ? Math.min(
            transformer.getLastEventUnixMs(),
            getTimeMs(transformer, TransformerType.OUTAGE_DETECTION_UNIX_MS))
        : getTimeMs(transformer, TransformerType.PARTIAL_OUTAGE_DETECTION_UNIX_MS);
  }
}
