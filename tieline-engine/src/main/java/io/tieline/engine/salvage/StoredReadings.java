package io.tieline.engine.salvage;

import io.tieline.api.Application;
import io.tieline.engine.history.ReadingColumns;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.salvage.ReplayedPartition.Part;
import io.tieline.raft.StoredLogVisitor;
import io.tieline.raft.storage.StoredLog;
import io.tieline.runtime.EventLog;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.store.CorruptSegmentException;
import io.tieline.store.RowBatch;
import io.tieline.store.RowSorter;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentName;
import io.tieline.store.SegmentReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Iterates over the saved readings of a partition's {@link StoredLog}, oldest segment first. It
 * holds the partition's state and one page of a segment. Its methods block, and must not overlap.
 */
final class StoredReadings {

  /** A wider reading counts as several, so that a chunk fits into one batch. */
  private static final int COLUMNS_PER_READING = 8;

  private final FileOperations files;
  private final StoredLog log;
  private final EventLog damageLog;
  private final ReplayedPartition partition;
  private final ArrayDeque<Supplier<RowSource>> unopenedSources = new ArrayDeque<>();
  private RowSource openSource = rows -> false;
  private Set<Long> liveSegmentIds = Set.of();
  private long sharedCount;

  /** Replays {@code log}. */
  StoredReadings(FileOperations files, StoredLog log, Application application, EventLog damageLog) {
    this.files = files;
    this.log = log;

    this.damageLog = damageLog;
    partition = new ReplayedPartition(application, this::hasFile, damageLog);
    StoredLogVisitor.replayLog(files, log, partition);
  }

  /** Returns the catalog at the end of the log. */
  List<Segment> listSegments() {
    return partition.getHistory().getCatalog().segments();
  }

  /**
   * Call it once, before {@link #readChunk}. The segments {@code liveSegmentIds} are skipped, as
   * the cluster has them. Returns the number of their readings.
   */
  long selectReadings(Set<Long> liveSegmentIds) {
    // The live partition no longer reads the rows of a discarded source in its segments.
    this.liveSegmentIds = partition.listDiscardedActors().isEmpty() ? liveSegmentIds : Set.of();
    partition.listParts().forEach(this::addPart);
    partition.listBatches().forEach(this::addBatch);
    if (!log.isDeposed()) {
      listLaterSegments().forEach(this::addLaterSegment);
    }
    return sharedCount;
  }

  /** Returns the partition's files of readings that were saved after the end of the log. */
  private List<SegmentName> listLaterSegments() {
    ActorGraph graph = partition.getGraph();
    long endMs =
        partition.listParts().stream()
            .mapToLong(part -> part.segment().maxSavedMs())
            .reduce(graph == null ? 0 : graph.getWallClockMs(), Math::max);
    return files.listFiles().stream()
        .map(SegmentName::parse)
        .filter(Objects::nonNull)
        .filter(name ->
            name.groupId() == log.getGroupId()
                && name.maxSavedMs() > endMs
                && name.maxSavedMs() != SegmentName.NEVER_EXPIRES_MS
                && !liveSegmentIds.contains(name.id()))
        .sorted()
        .toList();
  }

  /** Beside an intact log, the file may be of another history, whose handles name other sources. */
  private void addLaterSegment(SegmentName name) {
    damageLog.logWarning(
        "the log ends before the readings of file " + name + "; salvage another replica too");
    if (log.hasLostEnd()) {
      unopenedSources.add(() -> new SegmentReader(files, name.toString()).openAllRows());
    }
  }

  private boolean hasFile(Segment segment) {
    return files.getFileLength(log.resolveFileName(segment.getFileName())) == segment.byteCount();
  }

  private void addPart(Part part) {
    Segment segment = part.segment();
    String fileName = log.resolveFileName(segment.getFileName());
    if (liveSegmentIds.contains(segment.id())) {
      sharedCount += segment.rowCount();
    } else if (hasFile(segment)) {
      unopenedSources.add(() -> new SegmentReader(files, fileName).openAllRows());
    } else if (!part.mergedParts().isEmpty() || !part.sealedBatches().isEmpty()) {
      part.mergedParts().forEach(this::addPart);
      part.sealedBatches().forEach(this::addBatch);
    } else if (!segment.lost()) {
      damageLog.logWarning(
          "file " + fileName + " with " + segment.rowCount() + " readings is missing");
    }
  }

  private void addBatch(RowBatch batch) {
    unopenedSources.add(() -> RowSorter.sortBatches(List.of(batch)));
  }

  /** Returns about {@code readingCount} further readings, or none at the end. */
  List<SourceReadings> readChunk(int readingCount) {
    ActorGraph graph = partition.getGraph();
    Map<Integer, SourceReadings> readingsByHandle = new LinkedHashMap<>();
    Rows rows = new Rows().ensureColumnCount(ReadingColumns.FIRST_FIELD);
    for (int count = 0; count < readingCount && graph != null && readRows(rows.clear()); ) {
      for (int row = 0; row < rows.getCount(); row++) {
        int handle = (int) (rows.getSeries(row) >>> Integer.SIZE);
        // Another series belongs to a replaced device, or to one that the log's lost end added.
        if (handle < graph.getSources().getCount()
            && partition.getHistory().getSeries(handle) == rows.getSeries(row)) {
          readingsByHandle
              .computeIfAbsent(handle, key -> describeSource(graph, key))
              .rows()
              .add(rows.copyColumns(row));
          count += Math.ceilDiv(rows.getColumnCount(), COLUMNS_PER_READING);
        }
      }
    }
    return List.copyOf(readingsByHandle.values());
  }

  private static SourceReadings describeSource(ActorGraph graph, int handle) {
    SourceTable sources = graph.getSources();
    return new SourceReadings(
        graph.getSourceAddress(handle),
        sources.getAdditions().getStamp(handle),
        sources.isRemoved(handle),
        new ArrayList<>());
  }

  private boolean readRows(Rows output) {
    while (true) {
      try {
        if (openSource.readRows(output)) {
          return true;
        }
        if (unopenedSources.isEmpty()) {
          return false;
        }
        openSource = unopenedSources.remove().get();
      } catch (CorruptSegmentException exception) {
        damageLog.logWarning(String.valueOf(exception.getMessage()));
        openSource = rows -> false;
      }
    }
  }
}
