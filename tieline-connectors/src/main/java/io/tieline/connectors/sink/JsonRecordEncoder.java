package io.tieline.connectors.sink;

import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Encodes the values of Kafka records with one reused generator. One thread uses it. */
final class JsonRecordEncoder {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final JsonGenerator json =
      JsonFactory.builder()
          .rootValueSeparator("")
          .build()
          .createGenerator(ObjectWriteContext.empty(), output);

  byte[] encodeObject(Consumer<JsonGenerator> memberWriter) {
    output.reset();
    memberWriter.accept(json.writeStartObject());
    json.writeEndObject().flush();
    return output.toByteArray();
  }
}
