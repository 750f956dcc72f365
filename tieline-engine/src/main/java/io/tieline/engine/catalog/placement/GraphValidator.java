package io.tieline.engine.catalog.placement;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.protocol.cluster.ClusterSettings;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.ObjectHashSet;

/** Checks the rules of {@link Graph}, so that a faulty application loads nothing. */
public final class GraphValidator {
  private GraphValidator() {}

  /** Throws {@link IllegalArgumentException} with the first broken rule. */
  public static void validateGraph(
      Graph graph, ClusterSettings settings, Collection<String> sites) {
    Set<ActorAddress> addresses = new HashSet<>();
    Map<String, Set<String>> sourceIdsByType = new HashMap<>();
    for (ViewDefinition view : graph.views()) {
      ActorAddress address = view.address();
      if (!sites.contains(view.site())) {
        throw new IllegalArgumentException(
            "view "
                + address
                + " is in the site '"
                + view.site()
                + "', which has no node; the sites are "
                + sites);
      }
      checkType(settings, view, address.type(), false);
      for (ActorAddress input : view.inputs()) {
        if (!addresses.contains(input)) {
          throw new IllegalArgumentException(
              "view " + address + " links " + input + ", which is not defined before it");
        }
      }
      if (!addresses.add(address)) {
        throw new IllegalArgumentException("view " + address + " is defined twice");
      }
      if (!view.sourceIds().isEmpty()) {
        checkType(settings, view, view.sourceType(), true);
        checkSources(
            view,
            sourceIdsByType.computeIfAbsent(view.sourceType(), type -> new ObjectHashSet<>()));
      }
    }
  }

  private static void checkType(
      ClusterSettings settings, ViewDefinition view, String typeName, boolean source) {
    int typeIndex = settings.findTypeIndex(typeName);
    ActorSchema schema = typeIndex < 0 ? null : settings.schemas().get(typeIndex);
    if (schema == null || schema.isSource() != source) {
      throw new IllegalArgumentException(
          "view "
              + view.address()
              + " uses '"
              + typeName
              + "', which is not a "
              + (source ? "source" : "view")
              + " type of the application "
              + settings.application());
    }
  }

  private static void checkSources(ViewDefinition view, Set<String> seenIds) {
    for (String id : view.sourceIds()) {
      if (!ActorAddress.isValidId(id)) {
        throw new IllegalArgumentException(
            "view "
                + view.address()
                + " has a source id that is empty or above "
                + ActorAddress.MAX_ID_BYTES
                + " bytes");
      }
      if (!seenIds.add(id)) {
        throw new IllegalArgumentException(
            "source "
                + view.sourceType()
                + "/"
                + id
                + " is listed twice, the second time in "
                + view.address());
      }
    }
  }
}
