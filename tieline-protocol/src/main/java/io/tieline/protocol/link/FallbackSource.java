package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import java.util.List;
import java.util.function.Consumer;

/** Fetches {@link FallbackRows} from the nodes that keep them for this node's site. */
@FunctionalInterface
public interface FallbackSource {
  /** Calls {@code callback} later, once for each node that answers. */
  void fetchRows(int partitionId, List<ActorAddress> views, Consumer<List<FallbackRows>> callback);
}
