package io.tieline.testkit.bench.storm;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Counts the errors of each kind, and keeps the first as an example. Thread-safe. */
final class ErrorLog {
  private record Entry(String example, LongAdder count) {}

  private final Map<String, Entry> entries = new ConcurrentSkipListMap<>();
  private final Consumer<String> progress;

  /** {@code progress} gets the first error of each kind at once. */
  ErrorLog(Consumer<String> progress) {
    this.progress = progress;
  }

  void addError(String kind, Supplier<String> example) {
    Entry entry = entries.get(kind);
    if (entry == null) {
      entry = entries.computeIfAbsent(kind, _ -> new Entry(example.get(), new LongAdder()));
      progress.accept(kind + ": " + entry.example());
    }
    entry.count().increment();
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
