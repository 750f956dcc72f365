package io.tieline.server.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.query.ReadingPage;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReadingCursorTest {
  @Test
  void theLastPageReportsTheLossThatAnEarlierPageHasSkipped() {
    ReadingCursor cursor = ReadingCursor.decodeCursor("");
    for (long retainedFromUnixMs : new long[] {1_000, 5_000, 0}) {
      ReadingPage page = createPage(List.of(7L, -8L), retainedFromUnixMs);
      String text = requireNonNull(cursor.advanceCursor(page).encodeCursor());
      cursor = ReadingCursor.decodeCursor(text);
      assertThat(cursor.columns()).containsExactly(7L, -8L);
    }

    ReadingCursor end = cursor.advanceCursor(createPage(List.of(), 0));

    assertThat(end.retainedFromUnixMs()).isEqualTo(5_000);
    assertThat(end.encodeCursor()).isNull();
  }

  @Test
  void aCursorOfRelease030StaysValid() {
    assertThat(ReadingCursor.decodeCursor("Ag4P"))
        .isEqualTo(new ReadingCursor(List.of(7L, -8L), 0));
  }

  private static ReadingPage createPage(List<Long> nextCursor, long retainedFromUnixMs) {
    return new ReadingPage(List.of(), List.of(), nextCursor, retainedFromUnixMs);
  }
}
