package io.tieline.engine.history;

import io.tieline.store.CatalogEdit;
import io.tieline.store.RowBatch;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentFiles;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Lists a returning or imported segment without the readings that the partition stores already.
 *
 * <p>A resend is stored again only while its original is lost. The two copies can then arrive in
 * either order, after further losses and moves. Each is compared with all readable rows, one
 * segment at a time, so the second is dropped.
 */
final class ResendFilter {
  private static final CatalogEdit EMPTY_EDIT = new CatalogEdit(List.of(), List.of(), 0);

  private final SegmentFiles files;
  private final PartitionHistory history;
  private final EditPublisher publisher;
  private CompletableFuture<Boolean> lastJob = CompletableFuture.completedFuture(true);

  ResendFilter(SegmentFiles files, PartitionHistory history, EditPublisher publisher) {
    this.files = files;
    this.history = history;
    this.publisher = publisher;
  }

  /**
   * Passes a filtered copy of {@code segment}, which can be empty, to {@code editFactory}, and
   * publishes that edit. The result is false if the caller must try again. The owner must already
   * answer the segment's resends with retries.
   */
  CompletableFuture<Boolean> publishFilteredSegment(
      Segment segment, Function<Segment, CatalogEdit> editFactory) {
    // Each resend that was proposed earlier is applied before the empty edit.
    lastJob =
        lastJob
            .thenCompose(_ -> publishEdit(EMPTY_EDIT))
            .thenCompose(accepted ->
                accepted
                    ? filterSegment(segment, editFactory)
                    : CompletableFuture.completedFuture(false));
    return lastJob;
  }

  private CompletableFuture<Boolean> publishEdit(CatalogEdit edit) {
    CompletableFuture<Boolean> accepted = new CompletableFuture<>();
    publisher.publishEdit(edit, accepted::complete);
    return accepted;
  }

  private CompletableFuture<Boolean> filterSegment(
      Segment segment, Function<Segment, CatalogEdit> editFactory) {
    List<Segment> overlapping = listOverlappingSegments(segment);
    if (!prepareSegments(overlapping)) {
      return CompletableFuture.completedFuture(false);
    }
    List<RowBatch> batches = history.getState().listUnsealedBatches();
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    files.buildSegment(
        new Segment.Origin(
            segment.groupId(),
            segment.kind(),
            segment.level(),
            segment.firstBatch(),
            segment.lastBatch()),
        opener ->
            new FoundSegmentFilter(
                opener.openSegment(segment).openAllRows(),
                overlapping.stream().map(opener::openSegment).toList(),
                batches),
        filtered -> {
          if (filtered == null) {
            result.complete(false);
          } else {
            publisher.publishEdit(editFactory.apply(filtered), result::complete);
          }
        });
    return result;
  }

  /** Returns whether this node has the files that filtering needs. Otherwise it fetches them. */
  boolean prepareFilter(Segment segment) {
    return prepareSegments(listOverlappingSegments(segment));
  }

  private boolean prepareSegments(List<Segment> segments) {
    return segments.stream().filter(history::prepareSegment).count() == segments.size();
  }

  private List<Segment> listOverlappingSegments(Segment segment) {
    return history.getState().getCatalog().listSegments(Segment.Kind.ROWS).stream()
        .filter(other -> !other.lost())
        .filter(other ->
            segment.timestamps().ranges().stream()
                .anyMatch(range -> other.timestamps().overlaps(range.fromMs(), range.toMs())))
        .toList();
  }
}
