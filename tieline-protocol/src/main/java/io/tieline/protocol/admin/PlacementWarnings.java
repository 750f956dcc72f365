package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the hosts and racks whose loss would leave a group without a majority. */
final class PlacementWarnings {
  private static final int MIN_DOMAIN_COUNT = 3;

  private PlacementWarnings() {}

  static List<String> listWarnings(SiteMap site) {
    return Stream.of(
            findWarning(site, "host", node -> node.host().isEmpty() ? node.name() : node.host()),
            findWarning(site, "rack", NodeInfo::rack))
        .flatMap(Optional::stream)
        .toList();
  }

  /** {@code domainReader} returns an empty string for a node in no domain of that {@code kind}. */
  private static Optional<String> findWarning(
      SiteMap site, String kind, Function<NodeInfo, String> domainReader) {
    Map<String, String> domainsByNode = new HashMap<>();
    site.nodes().forEach(node -> domainsByNode.put(node.name(), domainReader.apply(node)));
    Set<String> criticalDomains = new TreeSet<>();
    for (PartitionInfo group : site.listGroups()) {
      List<String> domains =
          group.replicas().stream().map(name -> domainsByNode.getOrDefault(name, "")).toList();
      domains.stream()
          .filter(domain ->
              !domain.isEmpty() && 2 * Collections.frequency(domains, domain) >= domains.size())
          .forEach(criticalDomains::add);
    }
    if (criticalDomains.isEmpty()) {
      return Optional.empty();
    }
    site.drainingNodes().forEach(domainsByNode::remove);
    int domainCount = Set.copyOf(domainsByNode.values()).size();
    return Optional.of(
        (domainCount < MIN_DOMAIN_COUNT
                ? "too few %ss (%d of %d)".formatted(kind, domainCount, MIN_DOMAIN_COUNT)
                : "replicas are not yet spread over the " + kind + "s")
            + ": the loss of %s %s would stop a group, and can lose its data"
                .formatted(kind, String.join(" or ", criticalDomains)));
  }
}
