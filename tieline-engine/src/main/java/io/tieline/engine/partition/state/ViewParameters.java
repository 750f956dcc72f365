package io.tieline.engine.partition.state;

import static io.tieline.api.ActorSchema.NULL;

import java.util.Arrays;
import java.util.List;

/** The parameters of a partition's views. A view has absent values beyond its last. */
final class ViewParameters {
  /** By parameter index, then by view index. */
  long[][] columns = new long[0][];

  private int capacity;

  long getValue(int view, int parameter) {
    return parameter < columns.length ? columns[parameter][view] : NULL;
  }

  List<Long> listValues(int view) {
    return Arrays.stream(columns).map(column -> column[view]).toList();
  }

  void setValues(int view, List<Long> values) {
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
