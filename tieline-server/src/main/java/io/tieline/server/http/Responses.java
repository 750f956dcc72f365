package io.tieline.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Writes JSON responses with Jackson's streaming API, which starts far faster than data binding.
 */
public final class Responses {
  static final String JSON = "application/json";
  static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";
  private static final JsonFactory FACTORY = JsonFactory.builder().rootValueSeparator("").build();

  private Responses() {}

  /** Sends one JSON object, whose members {@code memberWriter} writes. */
  public static Future<Void> sendObject(
      HttpServerResponse response, Consumer<JsonGenerator> memberWriter) {
    return sendObject(response, JSON, memberWriter);
  }

  /** Sends an RFC 9457 problem. */
  static Future<Void> sendProblem(HttpServerResponse response, HttpProblem problem) {
    setStatus(response, problem.getStatus());
    return sendObject(
        response,
        "application/problem+json",
        json ->
            json.writeStringProperty("type", "about:blank")
                .writeStringProperty(
                    "title", HttpResponseStatus.valueOf(problem.getStatus()).reasonPhrase())
                .writeNumberProperty("status", problem.getStatus())
                .writeStringProperty("reason", problem.getReason())
                .writeStringProperty("detail", problem.getMessage()));
  }

  static void setStatus(HttpServerResponse response, int status) {
    response.setStatusCode(status);
    if (status == 503) {
      response.putHeader(HttpHeaders.RETRY_AFTER, "1");
    }
  }

  static JsonGenerator createGenerator(ByteArrayOutputStream output) {
    return FACTORY.createGenerator(ObjectWriteContext.empty(), output);
  }

  private static Future<Void> sendObject(
      HttpServerResponse response, String contentType, Consumer<JsonGenerator> memberWriter) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(1024);
    try (JsonGenerator json = createGenerator(output)) {
      json.writeStartObject();
      memberWriter.accept(json);
      json.writeEndObject().writeRaw('\n');
    }
    return response
        .putHeader(HttpHeaders.CONTENT_TYPE, contentType)
        .end(Buffer.buffer(output.toByteArray()));
  }
}
