package io.tieline.connectors.sink;

import io.tieline.api.ActorSchema;
import io.tieline.client.View;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewStatus;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.eclipse.milo.opcua.stack.core.NodeIds;
import org.eclipse.milo.opcua.stack.core.StatusCodes;
import org.eclipse.milo.opcua.stack.core.types.builtin.DataValue;
import org.eclipse.milo.opcua.stack.core.types.builtin.DateTime;
import org.eclipse.milo.opcua.stack.core.types.builtin.NodeId;
import org.eclipse.milo.opcua.stack.core.types.builtin.StatusCode;
import org.eclipse.milo.opcua.stack.core.types.builtin.Variant;
import org.jspecify.annotations.Nullable;

/** The variables of a view. Their quality is computed at each read, so it expires by itself. */
final class OpcUaValues {
  private static final String STATUS = "status";
  private static final String REASON = "reason";
  private static final String AGE_MS = "age_ms";
  private static final String VERSION = "version";

  private OpcUaValues() {}

  static List<String> listVariables(ActorSchema schema) {
    return Stream.concat(Stream.of(STATUS, REASON, AGE_MS, VERSION), schema.fields().stream())
        .distinct()
        .toList();
  }

  static NodeId getDataType(String variable) {
    return variable.equals(STATUS) || variable.equals(REASON) ? NodeIds.String : NodeIds.Int64;
  }

  /** {@code view} is null if no copy has arrived. */
  static DataValue readVariable(@Nullable View view, String variable) {
    Instant now = Instant.now();
    Freshness freshness = view == null ? Freshness.NO_COPY : view.getFreshness();
    if (variable.equals(STATUS)) {
      return createGoodValue(ViewJson.formatName(freshness.status()), now);
    }
    if (variable.equals(REASON)) {
      Enum<?> reason = freshness.reason() != null ? freshness.reason() : freshness.degradedReason();
      return createGoodValue(reason == null ? "" : ViewJson.formatName(reason), now);
    }
    if (view == null) {
      return new DataValue(StatusCodes.Bad_WaitingForInitialData);
    }
    if (variable.equals(VERSION)) {
      return createGoodValue(view.getVersion(), now);
    }
    if (variable.equals(AGE_MS)) {
      return freshness.ageMs() == Freshness.UNKNOWN
          ? new DataValue(StatusCodes.Bad_NoData)
          : createGoodValue(freshness.ageMs(), now);
    }
    if (freshness.status() == ViewStatus.STALE) {
      return new DataValue(StatusCodes.Bad_NoCommunication);
    }
    long value = view.getField(variable);
    if (value == ActorSchema.NULL) {
      return new DataValue(StatusCodes.Bad_NoData);
    }
    return new DataValue(
        new Variant(value),
        freshness.status() == ViewStatus.FRESH
            ? StatusCode.GOOD
            : new StatusCode(StatusCodes.Uncertain_SubNormal),
        new DateTime(now.minusMillis(freshness.ageMs())),
        new DateTime(now));
  }

  private static DataValue createGoodValue(Object value, Instant now) {
    return new DataValue(new Variant(value), StatusCode.GOOD, new DateTime(now), new DateTime(now));
  }
}
