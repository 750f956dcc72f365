package io.tieline.protocol.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BatchTest {
  @Test
  @SuppressWarnings("NullAway") // Splitting does not use the lane.
  void oversizedBatchSplitsIntoFewPartsThatCanSplitAgain() {
    int count = EventBatchCodec.MAX_EVENT_COUNT;
    SplittableRandom random = new SplittableRandom(1);
    EventColumns events = new EventColumns().reset(0, 5, 0);
    for (int index = 0; index < count; index++) {
      events.addEvent(index, 0, 1, 0, random.longs(5).toArray(), 0);
    }

    int[] checksums = random.ints(count).toArray();
    AtomicLong lastNumber = new AtomicLong();
    List<Batch> parts =
        new Batch(null, 0, 0, 0, 0, 0, new byte[0], new int[count], new long[count])
            .split(events, checksums, count / 2, lastNumber::incrementAndGet);

    assertThat(parts).hasSize(4).allMatch(part -> part.bytes().length <= EventBatchCodec.MAX_BYTES);
    assertThat(parts.stream().mapToLong(Batch::checksumSum).sum())
        .isEqualTo(Arrays.stream(checksums).asLongStream().sum());
    List<Batch> allBatches = new ArrayList<>(parts);
    for (int partEventCount : List.of(Batch.SMALL_EVENT_COUNT + 1, Batch.SMALL_EVENT_COUNT, 1023)) {
      parts =
          parts.stream()
              .flatMap(part ->
                  part
                      .split(events, checksums, partEventCount, lastNumber::incrementAndGet)
                      .stream())
              .toList();
      assertThat(parts)
          .extracting(Batch::position)
          .isSorted()
          .doesNotHaveDuplicates()
          .allMatch(position -> position < count);
      allBatches.addAll(parts);
    }
    assertThat(allBatches).extracting(Batch::number).doesNotHaveDuplicates();
  }
}
