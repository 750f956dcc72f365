package io.tieline.server.http;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.EventSchema;
import io.tieline.engine.query.ReadingPage;
import io.tieline.engine.query.ReadingRequest;
import io.tieline.engine.query.ReadingService;
import io.tieline.engine.query.StoredReading;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** Serves pages of a source's stored events. */
record ReadingHandler(NodeBridge node, ReadingService service) {
  private static final long NODE_TIMEOUT_MS = 5_000;
  private static final int DEFAULT_LIMIT = 1_000;

  Future<?> listReadings(RoutingContext request) {
    ClusterMap map = node.getMap();
    ActorAddress source = ViewHandler.parseAddress(request, map);
    EventSchema schema = getEventSchema(map.getSettings(), source);
    Parameters.checkNames(request, "from_unix_ms", "to_unix_ms", "limit", "cursor");
    ReadingCursor cursor = ReadingCursor.decodeCursor(Parameters.getText(request, "cursor"));
    ReadingRequest pageRequest = parseRequest(request, source, cursor);
    return node.<Future<ReadingPage>>callNode(
            NODE_TIMEOUT_MS,
            reply ->
                service.readPage(
                    pageRequest,
                    page -> reply.accept(Future.succeededFuture(page)),
                    failure ->
                        reply.accept(
                            Future.failedFuture(ExplainHandler.createProblem(source, failure)))))
        .compose(outcome -> outcome)
        .compose(page ->
            Responses.sendObject(
                request.response(), json -> writePage(json, source, schema, page, cursor)));
  }

  private static EventSchema getEventSchema(ClusterSettings settings, ActorAddress source) {
    EventSchema schema = settings.schemas().get(settings.findTypeIndex(source.type())).events();
    if (schema == null) {
      throw HttpProblem.createInvalidParameter(
          "the type "
              + source.type()
              + " has no readings; the source types are "
              + settings.schemas().stream()
                  .filter(ActorSchema::isSource)
                  .map(ActorSchema::name)
                  .toList());
    }
    return schema;
  }

  private static ReadingRequest parseRequest(
      RoutingContext request, ActorAddress source, ReadingCursor cursor) {
    long fromUnixMs = Parameters.getInteger(request, "from_unix_ms", 0, 0);
    return new ReadingRequest(
        source,
        fromUnixMs,
        Parameters.getInteger(request, "to_unix_ms", fromUnixMs, Long.MAX_VALUE),
        cursor.columns(),
        (int)
            Math.min(
                ReadingRequest.MAX_LIMIT,
                Parameters.getInteger(request, "limit", 1, DEFAULT_LIMIT)));
  }

  private static void writePage(
      JsonGenerator json,
      ActorAddress source,
      EventSchema schema,
      ReadingPage page,
      ReadingCursor cursor) {
    String measuredTimeName = schema.getMeasuredTimeName();
    json.writeArrayPropertyStart("readings");
    for (StoredReading reading : page.readings()) {
      json.writeStartObject().writeStringProperty(schema.idField(), source.id());
      writeIfPresent(json, "generation", reading.generation());
      writeIfPresent(json, "sequence", reading.sequence());
      writeIfPresent(json, "timestamp_ms", reading.timestampMs());
      writeIfPresent(json, measuredTimeName, reading.measuredMs());
      for (int field = 0; field < reading.fields().size(); field++) {
        writeIfPresent(json, page.fieldNames().get(field), reading.fields().get(field));
      }
      json.writeNumberProperty("saved_unix_ms", reading.savedUnixMs()).writeEndObject();
    }
    ReadingCursor next = cursor.advanceCursor(page);
    json.writeEndArray()
        .writeNumberProperty("retained_from_unix_ms", next.retainedFromUnixMs())
        .writeStringProperty("next_cursor", next.encodeCursor());
    // Every list has this member. One site has all readings, and its failure is a 503.
    ViewJson.writeStrings(json, "unreachable_sites", List.of());
  }

  private static void writeIfPresent(JsonGenerator json, String name, long value) {
    if (value != ActorSchema.NULL) {
      json.writeNumberProperty(name, value);
    }
  }
}
