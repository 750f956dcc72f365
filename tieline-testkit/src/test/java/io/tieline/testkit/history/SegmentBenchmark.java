package io.tieline.testkit.history;

import io.tieline.engine.history.ReadingColumns;
import io.tieline.engine.history.ReadingHistory;
import io.tieline.protocol.ingest.EventBatchCodec;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.RowMerger;
import io.tieline.store.RowSorter;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentReader;
import io.tieline.store.SegmentWriter;
import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints the bytes and the time per reading of sealing at once, and of sealing every 8 s and
 * merging.
 */
public final class SegmentBenchmark {
  private static final int METER_COUNT = 31_250;
  private static final int SEARCH_COUNT = 3_000;
  private static final int FAN_IN = 8;
  private static final int SEAL_STEP_COUNT = 4;

  private final MeterProfile profile;
  private final FileOperations files;
  private final Map<String, long[]> totals = new TreeMap<>();
  private int fileCount;

  private SegmentBenchmark(MeterProfile profile) {
    this.profile = profile;
    SimulatedWorld world = new SimulatedWorld(1);
    files =
        new SimulatedDisk(world)
            .attach(world.startProcess("node", new Peer("node", "site", Role.NODE)))
            .getBlockingOperations();
  }

  public static void main(String[] arguments) {
    for (MeterProfile profile : List.of(MeterProfile.NOISY, MeterProfile.USUAL)) {
      SegmentBenchmark benchmark = new SegmentBenchmark(profile);
      benchmark.sealAndMerge(0, 256);
      for (int stepCount : new int[] {32, 128}) {
        benchmark.sealSteps(0, stepCount);
      }
      System.out.println(profile);
      benchmark.totals.forEach((label, total) ->
          System.out.printf(
              Locale.ROOT,
              "  %s: %.2f B, %d ns%n",
              label,
              (double) total[1] / total[0],
              total[2] / total[0]));
    }
  }

  private String sealAndMerge(int startStep, int stepCount) {
    if (stepCount == SEAL_STEP_COUNT) {
      return sealSteps(startStep, stepCount);
    }
    List<String> inputs =
        IntStream.range(0, FAN_IN)
            .mapToObj(
                part -> sealAndMerge(startStep + part * stepCount / FAN_IN, stepCount / FAN_IN))
            .toList();
    return measureWrite(
        "merge to %3d s".formatted(2 * stepCount),
        () ->
            new RowMerger(
                inputs.stream()
                    .map(name -> new SegmentReader(files, name).openAllRows())
                    .toList()));
  }

  private String sealSteps(int startStep, int stepCount) {
    Rows rows = profile.generateRows(METER_COUNT, startStep, startStep + stepCount);
    ReadingHistory history = new ReadingHistory();
    EventColumns events = new EventColumns();
    // One batch for each round of 10 ms.
    IntStream.range(0, rows.getCount())
        .boxed()
        .collect(
            Collectors.groupingBy(
                row -> rows.get(row, Rows.SAVED) / 10, TreeMap::new, Collectors.toList()))
        .forEach((round, batchRows) -> {
          events.reset(0, 3, 0);
          for (int row : batchRows) {
            long[] columns = rows.copyColumns(row);
            events.addEvent(
                (int) (rows.getSeries(row) >> Integer.SIZE),
                0,
                columns[ReadingColumns.SEQUENCE],
                columns[Rows.TIMESTAMP],
                columns,
                ReadingColumns.FIRST_FIELD);
          }
          WireWriter batch = new WireWriter();
          EventBatchCodec.encode(events, batch);
          history.recordBatch(batch.toBuffer(), rows.get(batchRows.getFirst(), Rows.SAVED), null);
        });
    totals.put("unsealed", new long[] {rows.getCount(), history.getUnsealedBytes(), 0});
    return measureWrite(
        "seal %3d s".formatted(2 * stepCount),
        () -> RowSorter.sortBatches(history.listUnsealedBatches()));
  }

  private String measureWrite(String label, Supplier<RowSource> source) {
    WireWriter output = new WireWriter();
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Segment segment =
        SegmentWriter.writeSegment(
            Segment.Origin.createUnnumbered(1, Segment.Kind.ROWS),
            0,
            source.get(),
            (position, bytes, length) -> output.writeRaw(bytes, 0, length));
    long[] total = totals.computeIfAbsent(label, key -> new long[3]);
    total[0] += segment.rowCount();
    total[1] += segment.byteCount();
    total[2] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
    String name = "segment-" + ++fileCount;
    files.writeFile(name, 0, output.getArray(), 0, output.getLength());
    long[] searchTotal = totals.computeIfAbsent(label + ", one search", key -> new long[3]);
    SegmentReader reader = new SegmentReader(files, name);
    Rows rows = new Rows();
    searchTotal[2] -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    searchTotal[0] +=
        new SplittableRandom(1)
            .longs(SEARCH_COUNT, 0, METER_COUNT)
            .filter(meter -> reader.openSeries(meter << Integer.SIZE).readRows(rows.clear()))
            .count();
    searchTotal[2] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    return name;
  }
}
