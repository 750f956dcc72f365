package io.tieline.testkit.verification.client;

import io.tieline.api.ActorSchema;
import io.tieline.client.transport.Credentials;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** HTTP access to the nodes of the cluster under test. */
record NodeAccess(List<NodeInfo> nodes, Credentials credentials, HttpClient http) {
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  List<NodeInfo> listNodes(String site) {
    return nodes.stream().filter(node -> node.site().equals(site)).toList();
  }

  HttpRequest.Builder createRequest(NodeInfo node, String path) {
    return credentials.createRequest(URI.create(node.httpUrl() + path)).timeout(TIMEOUT);
  }

  /** Parses the members {@code version} and {@code value} of a reply or a row message. */
  static Value parseValue(WatchedView view, JsonNode message) {
    JsonNode fields = message.required("value");
    return Value.read(view, message.required("version").asLong(), name -> parseField(fields, name));
  }

  static long parseField(JsonNode fields, String name) {
    return fields.required(name).isNull() ? ActorSchema.NULL : fields.required(name).asLong();
  }

  static int parseAgeMs(JsonNode reply, String name) {
    return reply.required(name).isNull() ? Read.NO_PROOF : reply.required(name).asInt();
  }

  static <E extends Enum<E>> @Nullable E parseEnum(Class<E> type, JsonNode name) {
    return name.isString() ? Enum.valueOf(type, name.asString().toUpperCase(Locale.ROOT)) : null;
  }
}
