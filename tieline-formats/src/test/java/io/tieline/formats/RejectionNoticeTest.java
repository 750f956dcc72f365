package io.tieline.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventValidator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RejectionNoticeTest {
  @Test
  void anInvalidEventWithAnIdIsRoutedAsOneThatEveryOwnerRejects() throws IOException {
    EventSchema schema =
        new EventSchema("events", "id", List.of(new EventField("value", true, 0, 9)));
    byte[] text =
        "id,timestamp_ms,value\na,5,10\nb,,1\nb,6,1\n,7,1\nc,,1\n".getBytes(StandardCharsets.UTF_8);
    ParsedEvents events =
        ParsedEvents.parse(
            EventFormat.CSV,
            new ByteArrayInputStream(text),
            new EventLayout(schema),
            new EventBuffer(1),
            9);
    events.appendRejectionNotices();

    EventBuffer routed = events.getValidEvents();
    assertThat(IntStream.range(0, routed.getCount()).mapToObj(routed::getId))
        .containsExactly("b", "a", "c");
    assertThat(List.of(events.getValidCount(), events.getInvalidCount(), events.getCount()))
        .containsExactly(1, 4, 5);
    assertThat(
            new EventValidator(schema)
                .findViolation(RejectionNotice.GENERATION, 0, 5, 5, new long[1], 0))
        .contains("generation");
  }
}
