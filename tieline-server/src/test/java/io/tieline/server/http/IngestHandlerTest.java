package io.tieline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.formats.EventFormat;
import io.tieline.formats.EventLayout;
import io.tieline.formats.ParsedEvents;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.FeedToken;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class IngestHandlerTest {
  @Test
  void anOverloadedReplyHasATokenExactlyForAFeed() throws IOException {
    EventSchema schema =
        new EventSchema("events", "id", List.of(new EventField("value", true, 0, 9)));
    ParsedEvents events =
        ParsedEvents.parse(
            EventFormat.CSV,
            new ByteArrayInputStream("id,timestamp_ms,value\na,1,1".getBytes(UTF_8)),
            new EventLayout(schema),
            new EventBuffer(1),
            1);
    FeedToken token = new FeedToken(new TreeMap<>(Map.of(1, 16L)), 1);
    assertThat(IngestHandler.createOverloadedReply(events, "gateway", token).feedToken())
        .isEqualTo(token);
    assertThat(IngestHandler.createOverloadedReply(events, "gateway", null).feedToken())
        .isEqualTo(new FeedToken(new TreeMap<>(), 0));
    assertThat(IngestHandler.createOverloadedReply(events, "", null).feedToken()).isNull();
  }
}
