package io.tieline.engine.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventBatchCodec;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.BatchIndex;
import io.tieline.store.RowSelector;
import io.tieline.store.Rows;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadingHistoryTest {
  private static void recordBatch(ReadingHistory history, long sequence, EventResult... results) {
    EventColumns events = new EventColumns().reset(0, 1, 0);
    byte[] ordinals = new byte[results.length];
    for (int handle = 0; handle < results.length; handle++) {
      events.addEvent(handle, Rows.ABSENT, sequence, 1_000 * sequence, new long[] {5}, 0);
      ordinals[handle] = (byte) results[handle].ordinal();
    }
    WireWriter batch = new WireWriter();
    EventBatchCodec.encode(events, batch);
    history.recordBatch(batch.toBuffer(), sequence, ordinals);
  }

  private static byte[] encodeSnapshot(ReadingHistory history) {
    WireWriter output = new WireWriter();
    history.writeSnapshot(output);
    return output.toByteArray();
  }

  private static List<Long> listSequences(ReadingHistory history, int handle) {
    BatchIndex index = new BatchIndex();
    index.updateBatches(history.listUnsealedBatches());
    Rows rows = new Rows();
    index.readSeries(history.getSeries(handle), RowSelector.ALL, rows);
    return IntStream.range(0, rows.getCount())
        .mapToObj(row -> rows.get(row, ReadingColumns.SEQUENCE))
        .toList();
  }

  @Test
  void findsAReadingWithoutAGenerationInGenerationZero() {
    ReadingHistory history = new ReadingHistory();
    recordBatch(history, 1, EventResult.SAVED);
    ReadingLookup lookup = new ReadingLookup(1);
    int probe = lookup.addProbe(history.getSeries(0), 0, 1, 1_000, new long[] {5}, 0, 1);

    Rows rows = new Rows();
    history.listUnsealedBatches().getFirst().readRows(0, 1, rows);
    lookup.addProposedRow(rows, 0, 1);

    assertThat(lookup.hasFact(probe, ReadingLookup.Fact.EQUAL)).isTrue();
  }

  @Test
  void keepsSavedReadingsByIncarnationAcrossASnapshot() {
    ReadingHistory original = new ReadingHistory();
    recordBatch(original, 1, EventResult.SAVED, EventResult.SAVED_NOT_SHOWN);
    original.startIncarnation(0);
    recordBatch(original, 2, EventResult.SAVED, EventResult.DUPLICATE);
    recordBatch(original, 3, EventResult.EXPIRED);
    original.startIncarnation(40);
    ReadingHistory restored = new ReadingHistory();
    restored.restoreSnapshot(new WireReader(encodeSnapshot(original)), 5);

    for (ReadingHistory history : List.of(original, restored)) {
      assertThat(history.getLastBatch()).isEqualTo(2);
      assertThat(listSequences(history, 0)).containsExactly(2L);
      assertThat(listSequences(history, 1)).containsExactly(1L);
      history.startIncarnation(1);
      recordBatch(history, 4, EventResult.SAVED, EventResult.SAVED);
      assertThat(listSequences(history, 0)).containsExactly(4L, 2L);
      assertThat(listSequences(history, 1)).containsExactly(4L);
    }
    assertThat(encodeSnapshot(restored)).isEqualTo(encodeSnapshot(original));
  }
}
