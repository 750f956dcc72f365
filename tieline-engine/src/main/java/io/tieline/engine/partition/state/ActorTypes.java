package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.api.ActorType;
import io.tieline.api.Application;
import io.tieline.api.EventField;
import io.tieline.api.SourceType;
import io.tieline.api.ViewType;
import io.tieline.protocol.cluster.AcceptedSettings;
import io.tieline.protocol.cluster.ClusterSettings;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The types of this node's application, by type index. They can have more fields than the logged
 * schemas, and differ in a logged setting, until their version is activated.
 */
public final class ActorTypes {
  private static final int MAX_TYPE_COUNT = 256;

  private final List<ActorType> types;
  private final ViewLayout[] layouts;
  private final SourceType[] sourceTypes;

  /** By source type, then by view type; null until first used. */
  private final SourceLoops[] loops;

  private final List<ActorSchema> loggedSchemas;
  private final boolean matchesLoggedSettings;

  /**
   * Creates the types.
   *
   * @throws IllegalStateException if this node's application is not the cluster's, or lacks a
   *     logged type or field
   */
  public ActorTypes(
      Application application, ClusterSettings settings, Map<String, String> fallbackSettings) {
    if (!application.getName().equals(settings.application())) {
      throw new IllegalStateException(
          "the cluster runs application '"
              + settings.application()
              + "', but this node runs '"
              + application.getName()
              + "'");
    }
    Map<String, String> acceptedSettings =
        AcceptedSettings.revertRefusedKeys(application, settings, fallbackSettings);
    types = List.copyOf(application.createTypes(acceptedSettings));
    List<ActorSchema> schemas = types.stream().map(ActorType::getSchema).toList();
    int expectedCount = settings.schemas().size();
    loggedSchemas = settings.schemas();
    matchesLoggedSettings =
        schemas.equals(loggedSchemas) && acceptedSettings.equals(settings.applicationSettings());
    String conflict = settings.findSchemaConflict(schemas);
    if (!conflict.isEmpty()) {
      throw new IllegalStateException(
          "the application may only append to the stored schemas: " + conflict);
    }
    if (expectedCount > MAX_TYPE_COUNT) {
      throw new IllegalArgumentException(
          "application has " + expectedCount + " types; the limit is " + MAX_TYPE_COUNT);
    }
    layouts = new ViewLayout[expectedCount];
    sourceTypes = new SourceType[expectedCount];
    loops = new SourceLoops[expectedCount * expectedCount];
    for (int typeIndex = 0; typeIndex < expectedCount; typeIndex++) {
      ActorType type = types.get(typeIndex);
      if (type instanceof SourceType != type.getSchema().isSource()) {
        throw new IllegalArgumentException(
            "type "
                + type.getSchema().name()
                + " must have an event schema if and only if it is a SourceType");
      }
      if (type instanceof ViewType viewType) {
        layouts[typeIndex] = ViewLayout.create(viewType);
      } else {
        sourceTypes[typeIndex] = (SourceType) type;
      }
    }
  }

  int getCount() {
    return layouts.length;
  }

  boolean isSource(int typeIndex) {
    return layouts[typeIndex] == null;
  }

  ActorSchema getSchema(int typeIndex) {
    return types.get(typeIndex).getSchema();
  }

  /** Returns the index of an event field, or -1 if none is required. */
  int getFirstRequiredField(int sourceTypeIndex) {
    List<EventField> fields = Objects.requireNonNull(getSchema(sourceTypeIndex).events()).fields();
    for (int index = 0; index < fields.size(); index++) {
      if (fields.get(index).required()) {
        return index;
      }
    }
    return -1;
  }

  int getEventFieldCount(int sourceTypeIndex) {
    return Objects.requireNonNull(getSchema(sourceTypeIndex).events()).fields().size();
  }

  public boolean matchesLoggedSettings() {
    return matchesLoggedSettings;
  }

  ActorSchema getLoggedSchema(int typeIndex) {
    return loggedSchemas.get(typeIndex);
  }

  SourceType getSourceType(int typeIndex) {
    return sourceTypes[typeIndex];
  }

  SourceLoops getLoops(ActorGraph graph, int sourceTypeIndex, int viewTypeIndex) {
    int index = sourceTypeIndex * layouts.length + viewTypeIndex;
    if (loops[index] == null) {
      loops[index] = SourceLoops.getInstance(graph, sourceTypeIndex, viewTypeIndex);
    }
    return loops[index];
  }

  ViewLayout getLayout(int typeIndex) {
    return layouts[typeIndex];
  }

  /** Returns the highest field count among the source types, or among the view types. */
  int getMaxFieldCount(boolean sources) {
    int maximum = 0;
    for (int typeIndex = 0; typeIndex < getCount(); typeIndex++) {
      if (isSource(typeIndex) == sources) {
        maximum = Math.max(maximum, getSchema(typeIndex).fields().size());
      }
    }
    return maximum;
  }

  int getMaxExtremeCount() {
    int maximum = 0;
    for (ViewLayout layout : layouts) {
      maximum = Math.max(maximum, layout == null ? 0 : Long.bitCount(layout.extremeMask()));
    }
    return maximum;
  }
}
