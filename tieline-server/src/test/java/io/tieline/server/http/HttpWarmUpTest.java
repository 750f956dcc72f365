package io.tieline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.formats.EventFormat;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class HttpWarmUpTest {
  @Test
  void parsesEachFormatAndWritesAChunkedRefusal() throws TimeoutException {
    Vertx vertx = Vertx.vertx();
    try {
      String responses =
          HttpWarmUp.postSamples(vertx, new HttpServerOptions()).await(60, TimeUnit.SECONDS);

      assertThat(responses.splitWithDelimiters("HTTP/1.1 503", 0))
          .filteredOn(response -> response.contains("chunked"))
          .hasSize(EventFormat.values().length)
          .allMatch(response ->
              response.contains("\"index\":" + IngestResponse.ERRORS_PER_CHUNK)
                  && !response.contains("rejected"));
    } finally {
      vertx.close();
    }
  }
}
