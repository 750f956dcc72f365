package io.tieline.engine.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.timeline.EventCursor.Position;
import io.tieline.engine.timeline.EventRead.Entry;
import io.tieline.engine.timeline.EventRead.Reply;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventPagerTest {
  private static Entry createEntry(long number, long recordedMs) {
    return new Entry(
        number,
        new RecordedEvent(
            "2-0-" + number,
            "overload_end",
            "transformer/T1",
            null,
            "a",
            recordedMs,
            recordedMs,
            Map.of()),
        50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPageEndsWhereAnUnfinishedScanWithoutMatchesDoes(boolean newestFirst) {
    int sign = newestFirst ? -1 : 1;
    Position start = new Position(0, 10);
    Reply unfinished = new Reply(start, 10 + 5 * sign, 2_000, true, false, new ArrayDeque<>());
    List<Entry> entries =
        List.of(createEntry(10 + sign, 2_000 - sign), createEntry(10 + 2 * sign, 2_000 + sign));
    Reply finished =
        new Reply(start, 10 + 2 * sign, 2_000 + sign, false, false, new ArrayDeque<>(entries));

    EventPage page =
        new EventPager(EventQuery.ALL.withNewestFirst(newestFirst))
            .createPage(Map.of(1, unfinished, 2, finished), Scope.ALL, false, List.of());

    assertThat(page.events()).containsExactly(entries.getFirst().event());
    assertThat(page.hasMore()).isTrue();
    assertThat(EventCursor.decode(page.nextCursor(), newestFirst).positions())
        .isEqualTo(Map.of(1, new Position(0, 10 + 5 * sign), 2, new Position(0, 10 + sign)));
  }
}
