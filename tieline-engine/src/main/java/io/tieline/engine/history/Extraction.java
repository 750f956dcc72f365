package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.RowBatch;
import io.tieline.store.RowMerger;
import io.tieline.store.RowSorter;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.TimeRanges;
import io.tieline.store.file.SegmentOpener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/**
 * One step of an import, on the origin's owner. It writes the newest part of a {@link RemoteRange}
 * as segments of the destination. Steps are delimited by saved times, which merges, failovers and
 * takeovers do not change.
 */
final class Extraction {
  /** The limit on the estimated size of a step's segment. */
  private static final int MAX_STEP_BYTES = 4 << 20;

  private static final int MAX_INPUT_COUNT = 64;

  /** {@code sources} are in ascending order of their series in the destination. */
  record Request(int destinationId, RemoteRange range, List<MovedSeries> sources) {
    WireWriter write(WireWriter output) {
      return range
          .write(output.writeVarLong(destinationId))
          .writeList(sources, (writer, source) -> source.write(writer));
    }

    static Request read(WireReader input) {
      return new Request(
          input.readVarInt(), RemoteRange.read(input), input.readList(MovedSeries::read));
    }
  }

  /** The origin's owner has the files of {@code segments}. See {@link ImportProgress}. */
  record Result(
      List<Segment> segments, RemoteRange remainder, long retainedFromMs, RemoteRange lostRange) {
    /** Returns a step that copies nothing. */
    static Result createEmpty(RemoteRange remainder) {
      return new Result(List.of(), remainder, 0, remainder.withoutRemainder());
    }

    WireWriter write(WireWriter output) {
      return lostRange.write(
          remainder
              .write(output.writeList(segments, (writer, segment) -> segment.write(writer)))
              .writeVarLong(retainedFromMs));
    }

    static Result read(WireReader input) {
      return new Result(
          input.readList(Segment::read),
          RemoteRange.read(input),
          input.readVarLong(),
          RemoteRange.read(input));
    }
  }

  private final HistoryService service;
  private final Request request;
  private final long[] originSeries;
  private final long[] series;
  private final List<RowBatch> batches;
  private final List<Segment> rowInputs = new ArrayList<>();
  private final List<Segment> rangeInputs = new ArrayList<>();
  private final RemoteRange remainder;
  private final RemoteRange lostRange;
  private long retainedFromMs;
  private TimeRanges lostTimestamps = TimeRanges.EMPTY;

  /** Selects the inputs from {@code state}. */
  Extraction(HistoryService service, ReadingHistory state, Request request) {
    this.service = service;
    this.request = request;
    originSeries = request.sources().stream().mapToLong(MovedSeries::originSeries).toArray();
    series = request.sources().stream().mapToLong(MovedSeries::series).toArray();
    batches = state.listUnsealedBatches();
    retainedFromMs = state.getCatalog().expiredBeforeMs();
    if (!state.containsRange(request.range())) {
      lostTimestamps = request.range().timestamps();
      retainedFromMs = Math.max(retainedFromMs, request.range().throughMs() + 1);
    }
    ArrayDeque<Segment> olderSegments = new ArrayDeque<>();
    List<Segment> lostSegments = new ArrayList<>();
    for (Segment segment : state.getCatalog().listPrimarySegments().reversed()) {
      if (segment.kind() == Segment.Kind.ROWS) {
        if (ReadingHistory.overlapsPeriod(
            segment, request.range().afterMs(), request.range().throughMs())) {
          (segment.lost() ? lostSegments : olderSegments).add(segment);
        }
      } else if (segment.lost() && !state.isLossFinal(segment)) {
        lostSegments.add(segment);
      } else if (segment.lost()) {
        lostTimestamps = lostTimestamps.withRanges(segment.timestamps());
      } else {
        rangeInputs.add(segment);
      }
    }
    takeNewestSegments(olderSegments);
    remainder =
        olderSegments.isEmpty()
            ? request.range().withoutRemainder()
            : computeRemainder(state, olderSegments.element().maxSavedMs());
    lostRange = computeLostRange(state, lostSegments);
    // Retention can turn any older segment into deleted ranges, so those go with the last step.
    if (!remainder.isEmpty()) {
      rangeInputs.clear();
    }
  }

  private RemoteRange computeRemainder(ReadingHistory state, long throughMs) {
    RemoteRange range = request.range();
    TimeRanges timestamps = state.findTimestamps(originSeries, range.afterMs(), throughMs);
    return range.withRemainder(throughMs, timestamps == null ? range.timestamps() : timestamps);
  }

  /** Returns the saved time after which this step takes the rows. */
  private long getStepAfterMs() {
    return Math.max(request.range().afterMs(), remainder.throughMs());
  }

  /** Describes the rows of this step that are in {@code lostSegments}, whose files may return. */
  private RemoteRange computeLostRange(ReadingHistory state, List<Segment> lostSegments) {
    long minSavedMs = Long.MAX_VALUE;
    long maxSavedMs = RemoteRange.NO_TIME;
    TimeRanges timestamps = TimeRanges.EMPTY;
    boolean acknowledged = true;
    // Deleted ranges go with the last step of any period, whose end must bound their saved times.
    long deletedThroughMs =
        Math.min(
            request.range().throughMs(),
            Math.max(getStepAfterMs() + 1, state.getCatalog().expiredBeforeMs()));
    for (Segment segment : lostSegments) {
      boolean hasRows = segment.kind() == Segment.Kind.ROWS;
      if (hasRows ? segment.maxSavedMs() > getStepAfterMs() : remainder.isEmpty()) {
        minSavedMs = Math.min(minSavedMs, hasRows ? segment.minSavedMs() : deletedThroughMs);
        maxSavedMs = Math.max(maxSavedMs, hasRows ? segment.maxSavedMs() : deletedThroughMs);
        timestamps = timestamps.withRanges(segment.timestamps());
        acknowledged &= state.isLossFinal(segment);
      }
    }
    return maxSavedMs == RemoteRange.NO_TIME
        ? request.range().withoutRemainder()
        : request
            .range()
            .withPeriod(
                Math.max(getStepAfterMs(), minSavedMs - 1),
                Math.min(request.range().throughMs(), maxSavedMs),
                timestamps)
            .withLoss(state.computeLossDigest(), acknowledged);
  }

  private void takeNewestSegments(ArrayDeque<Segment> segments) {
    double sourceShare =
        (double) series.length
            / (1 + ReadingHistory.getHandle(Arrays.stream(originSeries).max().orElse(0)));
    int maxCount = service.loop.varyConstant(MAX_INPUT_COUNT, 1, 4);
    long maxSpanMs = service.getRetentionMs() / Compactor.SPANS_PER_RETENTION;
    for (long inputBytes = 0; !segments.isEmpty(); rowInputs.add(segments.remove())) {
      Segment next = segments.element();
      inputBytes += next.byteCount();
      if (!rowInputs.isEmpty()
          && next.maxSavedMs() < request.range().throughMs()
          && (inputBytes * sourceShare > MAX_STEP_BYTES
              || rowInputs.size() >= maxCount
              || rowInputs.getFirst().maxSavedMs() - next.maxSavedMs() > maxSpanMs)) {
        return;
      }
    }
  }

  List<Segment> listInputs() {
    return Stream.concat(rowInputs.stream(), rangeInputs.stream()).toList();
  }

  /** Fails with {@link AdminException} if an input is corrupt. */
  CompletableFuture<Result> buildSegments() {
    return buildSegment(Segment.Kind.ROWS, this::openRows)
        .thenCombine(
            rangeInputs.isEmpty() && lostTimestamps.ranges().isEmpty()
                ? CompletableFuture.completedFuture(List.<Segment>of())
                : buildSegment(Segment.Kind.DELETED_RANGES, this::openDeletedRanges),
            (rows, ranges) ->
                new Result(
                    Stream.concat(rows.stream(), ranges.stream()).toList(),
                    remainder,
                    retainedFromMs,
                    lostRange));
  }

  /** The result is empty if {@code job} has no row. */
  private CompletableFuture<List<Segment>> buildSegment(
      Segment.Kind kind, Function<SegmentOpener, RowSource> job) {
    CompletableFuture<List<Segment>> result = new CompletableFuture<>();
    service
        .getFiles()
        .extractSegment(
            Segment.Origin.createUnnumbered(request.destinationId(), kind),
            job,
            segment -> {
              if (segment == null) {
                result.completeExceptionally(
                    new AdminException(
                        "a segment of partition "
                            + request.range().partitionId()
                            + " is missing or corrupt"));
              } else {
                result.complete(segment.rowCount() == 0 ? List.of() : List.of(segment));
              }
            });
    return result;
  }

  private RowSource openRows(SegmentOpener opener) {
    Long2LongHashMap seriesByOrigin = new Long2LongHashMap(RowBatch.NO_SERIES);
    request.sources().forEach(source -> seriesByOrigin.put(source.originSeries(), source.series()));
    Rows unsealed = new Rows();
    for (RowBatch batch : batches) {
      long[] batchSeries = batch.listSeries();
      for (int position = 0; position < batchSeries.length; position++) {
        if (batchSeries[position] != RowBatch.NO_SERIES
            && seriesByOrigin.containsKey(batchSeries[position])) {
          batch.readRows(position, position + 1, unsealed);
          unsealed.setSeries(unsealed.getCount() - 1, seriesByOrigin.get(batchSeries[position]));
        }
      }
    }
    RowSource allRows = mergeRows(opener, rowInputs, unsealed);
    Rows rows = new Rows();
    return output -> {
      int startCount = output.getCount();
      while (output.getCount() == startCount && allRows.readRows(rows.clear())) {
        for (int row = 0; row < rows.getCount(); row++) {
          long savedMs = rows.get(row, Rows.SAVED);
          if (savedMs > getStepAfterMs() && savedMs <= request.range().throughMs()) {
            output.addRows(rows, row, row + 1);
          }
        }
      }
      return output.getCount() > startCount;
    };
  }

  private RowSource openDeletedRanges(SegmentOpener opener) {
    Rows lostRanges = new Rows();
    request
        .sources()
        .forEach(
            source -> source.bounds().encodeRanges(source.series(), lostTimestamps, lostRanges));
    return mergeRows(opener, rangeInputs, lostRanges);
  }

  private RowSource mergeRows(SegmentOpener opener, List<Segment> inputs, Rows otherRows) {
    List<RowSource> sources = new ArrayList<>(List.of(new RowSorter(otherRows)));
    inputs.forEach(
        input -> sources.add(opener.openSegment(input).extractSeries(originSeries, series)));
    return new RowMerger(sources);
  }
}
