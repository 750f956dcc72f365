package io.tieline.server.http;

import io.tieline.api.ActorAddress;
import io.tieline.csv.CsvException;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.book.Inhibit;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeType;

/**
 * The body of a dispatcher's action.
 *
 * @param inhibitIds empty if the body names none
 * @param expiresUnixMs by this node's clock; {@link Long#MAX_VALUE} if the body has none
 */
record RuleActionBody(
    OperatorRequest request, boolean sendsCommand, List<Long> inhibitIds, long expiresUnixMs) {
  private static final int MAX_BODY_BYTES = 16 << 10;
  private static final Map<String, JsonNodeType> MEMBER_TYPES =
      Map.of(
          "reason", JsonNodeType.STRING,
          "view", JsonNodeType.STRING,
          "send_command", JsonNodeType.BOOLEAN,
          "inhibit_ids", JsonNodeType.ARRAY,
          "expires_unix_ms", JsonNodeType.NUMBER);

  /** Throws a 400 or 413 problem. {@code name} is empty for all rules. */
  static RuleActionBody parseBody(BodyReader.Body body, String name, String operator) {
    JsonNode json = parseJson(body);
    try {
      return new RuleActionBody(
          new OperatorRequest(
              name,
              json.hasNonNull("view") ? ActorAddress.parse(json.path("view").asString()) : null,
              operator,
              json.hasNonNull("reason") ? json.path("reason").asString() : ""),
          !json.hasNonNull("send_command") || json.path("send_command").asBoolean(),
          json.hasNonNull("inhibit_ids") ? parseIds(json.path("inhibit_ids")) : List.of(),
          json.hasNonNull("expires_unix_ms")
              ? parseExpiry(json.path("expires_unix_ms"))
              : Long.MAX_VALUE);
    } catch (IllegalArgumentException exception) {
      throw createInvalidBody(String.valueOf(exception.getMessage()));
    }
  }

  private static List<Long> parseIds(JsonNode ids) {
    if (ids.isEmpty() || !ids.valueStream().allMatch(JsonNode::isString)) {
      throw new IllegalArgumentException("inhibit_ids must be a list of one or more strings");
    }
    return ids.valueStream().map(id -> Inhibit.parseId(id.asString())).distinct().toList();
  }

  private static long parseExpiry(JsonNode time) {
    if (!time.isIntegralNumber() || !time.canConvertToLong() || time.asLong() < 0) {
      throw new IllegalArgumentException("expires_unix_ms must be a non-negative integer");
    }
    return time.asLong();
  }

  private static JsonNode parseJson(BodyReader.Body body) {
    if (body.getLength() > MAX_BODY_BYTES) {
      throw new HttpProblem(413, "body_too_large", "the body exceeds " + MAX_BODY_BYTES + " bytes");
    }
    String expected =
        "expected a JSON object with the string reason, and optionally the string view, the boolean send_command, the list inhibit_ids and the integer expires_unix_ms";
    JsonNode json;
    try {
      json =
          JsonMapper.shared()
              .reader()
              .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .readTree(body);
    } catch (JacksonException exception) {
      throw createInvalidBody("the body is not valid JSON; " + expected);
    }
    if (!json.isObject()) {
      throw createInvalidBody(expected);
    }
    json.forEachEntry((name, value) -> {
      if (!MEMBER_TYPES.containsKey(name)
          || (!value.isNull() && value.getNodeType() != MEMBER_TYPES.get(name))) {
        throw createInvalidBody("invalid member " + CsvException.quoteText(name) + "; " + expected);
      }
    });
    return json;
  }

  static HttpProblem createInvalidBody(String detail) {
    return new HttpProblem(400, "invalid_body", detail);
  }
}
