package io.tieline.protocol.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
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

    List<Batch> parts =
        new Batch(null, 0, 0, 0, new byte[0], new int[count], new long[count])
            .split(events, count / 2);

    assertThat(parts).hasSize(4).allMatch(part -> part.bytes().length <= EventBatchCodec.MAX_BYTES);
    List<Long> numbers =
        parts.stream()
            .flatMap(part ->
                Stream.concat(
                    Stream.of(part), part.split(events, Batch.SMALL_EVENT_COUNT).stream()))
            .map(Batch::number)
            .toList();
    assertThat(numbers).isSorted().doesNotHaveDuplicates();
    assertThat(numbers).allMatch(number -> number < Batch.NUMBER_STEP);
  }
}
