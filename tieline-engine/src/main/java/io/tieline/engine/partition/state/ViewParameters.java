package io.tieline.engine.partition.state;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.api.ReportIntervals;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** The parameters of a partition's views. A view has absent values beyond its last. */
final class ViewParameters {
  /** By parameter index, then by view index. */
  long[][] columns = new long[0][];

  /** Has only the views that have any. */
  private final Int2ObjectHashMap<ReportIntervals> intervalsByView = new Int2ObjectHashMap<>();

  private int capacity;

  boolean hasReportIntervals() {
    return !intervalsByView.isEmpty();
  }

  ReportIntervals getReportIntervals(int view) {
    return intervalsByView.getOrDefault(view, ReportIntervals.NONE);
  }

  long getValue(int view, int parameter) {
    return parameter < columns.length ? columns[parameter][view] : NULL;
  }

  List<Long> listValues(int view) {
    return getReportIntervals(view)
        .appendTo(Arrays.stream(columns).map(column -> column[view]).toList());
  }

  void setValues(int view, List<Long> parameters) {
    ReportIntervals intervals = ReportIntervals.fromParameters(parameters);
    if (intervals.isEmpty()) {
      intervalsByView.remove(view);
    } else {
      intervalsByView.put(view, intervals);
    }
    List<Long> values = ReportIntervals.getOwnParameters(parameters);
    while (columns.length < values.size()) {
      columns = Arrays.copyOf(columns, columns.length + 1);
      columns[columns.length - 1] = new long[capacity];
      Arrays.fill(columns[columns.length - 1], NULL);
    }
    for (int parameter = 0; parameter < columns.length; parameter++) {
      columns[parameter][view] = parameter < values.size() ? values.get(parameter) : NULL;
    }
  }

  void setCapacity(int viewCount) {
    capacity = viewCount;
    Arrays.setAll(columns, parameter -> Arrays.copyOf(columns[parameter], capacity));
  }
}
