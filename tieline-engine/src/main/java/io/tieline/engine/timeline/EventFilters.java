package io.tieline.engine.timeline;

import io.tieline.api.ActorSchema;
import io.tieline.api.ViewType;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.recording.EventRows;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.event.EventQuery;
import java.util.List;
import java.util.stream.Stream;

/** Refuses a filter that no event can match: its reader's cursor would pass the intended events. */
final class EventFilters {
  private static final String SITE_TYPE = "site";

  private EventFilters() {}

  /** Throws {@link IllegalArgumentException} for an unknown event type or actor type. */
  static void checkTypes(EventQuery query, ClusterSettings settings, PartitionHost host) {
    checkNames(
        "view_type",
        query.viewTypes(),
        Stream.concat(settings.schemas().stream().map(ActorSchema::name), Stream.of(SITE_TYPE)));
    if (query.types().isEmpty()) {
      return;
    }
    Stream<String> conditionTypes =
        host.getApplication().createTypes(host.selectAcceptedSettings(settings)).stream()
            .flatMap(type ->
                type instanceof ViewType view ? view.getConditions().stream() : Stream.empty())
            .flatMap(condition ->
                Stream.of(
                    condition.name() + EventRows.START_SUFFIX,
                    condition.name() + EventRows.END_SUFFIX));
    checkNames(
        "type", query.types(), Stream.concat(conditionTypes, EventRows.PLATFORM_TYPES.stream()));
  }

  private static void checkNames(String parameter, List<String> names, Stream<String> known) {
    List<String> knownNames = known.distinct().toList();
    for (String name : names) {
      if (!knownNames.contains(name)) {
        throw new IllegalArgumentException(
            "%s must list some of %s; got '%.128s'"
                .formatted(parameter, String.join(", ", knownNames), name));
      }
    }
  }
}
