package io.tieline.testkit.bench.storm;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Counts the errors of each kind, and keeps the first as an example. Thread-safe. */
final class ErrorLog {
  private record Entry(String example, LongAdder count) {}

  private final Map<String, Entry> entries = new ConcurrentSkipListMap<>();

  void addError(String kind, Supplier<String> example) {
    entries
        .computeIfAbsent(kind, _ -> new Entry(example.get(), new LongAdder()))
        .count()
        .increment();
  }

  List<String> listErrors() {
    return entries.entrySet().stream()
        .map(entry ->
            entry.getKey()
                + " (count "
                + entry.getValue().count()
                + "): "
                + entry.getValue().example())
        .toList();
  }
}
