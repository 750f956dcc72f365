package io.tieline.engine.history;

import io.tieline.store.CatalogEdit;
import io.tieline.store.RowBatch;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentFiles;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists a lost segment again once the owner has its file. It is a job of the {@link Compactor}, so
 * no merge or expiry runs meanwhile.
 *
 * <p>Resends of the segment's readings are stored only while its loss is acknowledged and the owner
 * lacks the file. The segment returns without those readings, so that each is stored once.
 */
final class SegmentRestorer {
  private static final CatalogEdit EMPTY_EDIT = new CatalogEdit(List.of(), List.of(), 0);

  private final SegmentFiles files;
  private final Supplier<ReadingHistory> stateSupplier;
  private final EditPublisher publisher;
  private final SegmentRepairer repairer;
  private final Consumer<Boolean> jobListener;

  /** {@code jobListener} runs at the end of each job, with whether it has succeeded. */
  SegmentRestorer(
      SegmentFiles files,
      Supplier<ReadingHistory> stateSupplier,
      EditPublisher publisher,
      SegmentRepairer repairer,
      Consumer<Boolean> jobListener) {
    this.files = files;
    this.stateSupplier = stateSupplier;
    this.publisher = publisher;
    this.repairer = repairer;
    this.jobListener = jobListener;
  }

  /** Returns whether a job has started. */
  boolean restoreFoundSegment() {
    ReadingHistory state = stateSupplier.get();
    for (Segment segment : state.getCatalog().segments()) {
      if (!segment.lost() || !files.hasFile(segment)) {
        continue;
      }
      if (segment.kind() != Segment.Kind.ROWS || !state.isLossFinal(segment)) {
        publishReplacement(segment, List.of(segment.withLost(false)));
        return true;
      }
      List<Segment> laterSegments = listLaterSegments(segment);
      laterSegments.forEach(repairer::demandSegment);
      if (laterSegments.stream().allMatch(files::hasFile)) {
        // Every resend that was proposed before the file arrived is applied before this entry.
        publisher.publishEdit(EMPTY_EDIT, accepted -> filterSegment(segment, accepted));
        return true;
      }
    }
    return false;
  }

  /** Returns the segments that may have a resend of a reading of {@code found}. */
  private List<Segment> listLaterSegments(Segment found) {
    return stateSupplier.get().getCatalog().listSegments(Segment.Kind.ROWS).stream()
        .filter(segment -> !segment.lost() && segment.maxSavedMs() >= found.minSavedMs())
        .filter(segment ->
            found.timestamps().ranges().stream()
                .anyMatch(range -> segment.timestamps().overlaps(range.fromMs(), range.toMs())))
        .toList();
  }

  private void filterSegment(Segment found, boolean hasAllResends) {
    if (!hasAllResends) {
      jobListener.accept(false);
      return;
    }
    List<Segment> laterSegments = listLaterSegments(found);
    List<RowBatch> batches = stateSupplier.get().listUnsealedBatches();
    files.buildSegment(
        new Segment.Origin(
            found.groupId(), found.kind(), found.level(), found.firstBatch(), found.lastBatch()),
        opener ->
            new FoundSegmentFilter(
                opener.openSegment(found).openAllRows(),
                laterSegments.stream().map(opener::openSegment).toList(),
                batches),
        filtered -> publishFilteredSegment(found, filtered));
  }

  private void publishFilteredSegment(Segment found, @Nullable Segment filtered) {
    if (filtered == null) {
      jobListener.accept(false);
    } else if (filtered.rowCount() == found.rowCount()) {
      publishReplacement(found, List.of(found.withLost(false)));
    } else {
      publishReplacement(found, filtered.rowCount() == 0 ? List.of() : List.of(filtered));
    }
  }

  private void publishReplacement(Segment lost, List<Segment> replacements) {
    publisher.publishEdit(new CatalogEdit(List.of(lost.id()), replacements, 0), jobListener);
  }
}
