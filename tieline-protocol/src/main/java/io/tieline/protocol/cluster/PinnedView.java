package io.tieline.protocol.cluster;

import io.tieline.api.ActorAddress;
import java.util.List;
import java.util.Map;

/** A view of which every site always holds a copy. */
public record PinnedView(
    ActorAddress address, int partitionId, Map<String, List<String>> attributes) {}
