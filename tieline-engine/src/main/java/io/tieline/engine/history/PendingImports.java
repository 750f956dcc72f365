package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * The readings of moved sources that are still in their former partitions. This is replicated
 * state: from the entry that adds a source on, each of its saved readings is stored here, lies in a
 * deleted range, or belongs to an import. An import whose range {@linkplain RemoteRange#isLost is
 * lost} stays until its files return to the origin, or expire there.
 */
final class PendingImports {
  /** Keeps the request for one import within a frame. */
  private static final int MAX_SERIES_COUNT = 16_384;

  /** The sources that lack one range. */
  static final class Import {
    final long id;
    final NavigableMap<Long, MovedSeries> sources = new TreeMap<>();
    RemoteRange range;

    Import(long id, RemoteRange range) {
      this.id = id;
      this.range = range;
    }
  }

  private final List<Import> imports = new ArrayList<>();
  private long lastId;

  List<Import> listImports() {
    return imports;
  }

  void addSource(long series, HistoryReference reference) {
    for (HistoryReference.Part part : reference.parts) {
      selectImport(series, part.range())
          .sources
          .put(series, new MovedSeries(series, part.series(), part.bounds()));
    }
  }

  private Import selectImport(long series, RemoteRange range) {
    for (Import pending : imports.reversed()) {
      if (pending.range.equals(range)
          && pending.sources.size() < MAX_SERIES_COUNT
          && !pending.sources.containsKey(series)) {
        return pending;
      }
    }
    imports.add(new Import(++lastId, range));
    return imports.getLast();
  }

  /** Returns what {@code series} lacks. */
  List<HistoryReference.Part> listParts(long series) {
    List<HistoryReference.Part> parts = new ArrayList<>();
    for (Import pending : imports) {
      MovedSeries source = pending.sources.get(series);
      if (source != null) {
        parts.add(new HistoryReference.Part(pending.range, source.originSeries(), source.bounds()));
      }
    }
    return parts;
  }

  /** Passes the series of the import to {@code listener}. */
  void applyProgress(ImportProgress progress, LongConsumer listener) {
    for (Import pending : List.copyOf(imports)) {
      // A step that was prepared for fewer sources has not imported the readings of the others.
      if (pending.id == progress.importId()
          && pending.sources.size() == progress.sourceCount()
          && (progress.remainder().throughMs() < pending.range.throughMs()
              || pending.range.isLost())) {
        pending.range = progress.remainder();
        addLostRange(pending.sources, progress.lostRange());
        pending.sources.keySet().forEach(listener::accept);
      }
    }
    imports.removeIf(pending -> pending.range.isEmpty());
  }

  private void addLostRange(Map<Long, MovedSeries> sources, RemoteRange range) {
    if (range.isEmpty()) {
      return;
    }
    for (Import pending : imports) {
      RemoteRange joined = pending.range.joinRange(range);
      if (joined != null && pending.sources.equals(sources)) {
        pending.range = joined;
        return;
      }
    }
    imports.add(new Import(++lastId, range));
    imports.getLast().sources.putAll(sources);
  }

  Stream<RemoteRange> listLostRanges() {
    return imports.stream().map(pending -> pending.range).filter(RemoteRange::isLost);
  }

  void acknowledgeLosses() {
    for (Import pending : imports) {
      pending.range = pending.range.withLoss(pending.range.lossDigest(), pending.range.isLost());
    }
  }

  void writeSnapshot(WireWriter output) {
    output.writeVarLong(lastId).writeVarLong(imports.size());
    for (Import pending : imports) {
      pending
          .range
          .write(output.writeVarLong(pending.id))
          .writeList(pending.sources.values(), (writer, source) -> source.write(writer));
    }
  }

  void restoreSnapshot(WireReader input) {
    lastId = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      Import pending = new Import(input.readVarLong(), RemoteRange.read(input));
      input
          .readList(MovedSeries::read)
          .forEach(source -> pending.sources.put(source.series(), source));
      imports.add(pending);
    }
  }
}
