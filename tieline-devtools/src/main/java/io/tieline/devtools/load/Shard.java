package io.tieline.devtools.load;

import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import java.util.ArrayList;
import java.util.List;

/**
 * One of several load generators' share of a grid. A single shard has the whole grid. Otherwise
 * shard I belongs to site I modulo the number of sites, and has a run of that site's transformers.
 */
public record Shard(int index, int count) {
  public static final Shard WHOLE_GRID = new Shard(0, 1);

  public Shard {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "shard I/N must have 0 <= I < N, got " + index + "/" + count);
    }
  }

  /** Parses {@code I/N}. */
  public static Shard parse(String text) {
    if (!text.matches("[0-9]{1,6}/[0-9]{1,6}")) {
      throw new IllegalArgumentException("shard must have the form I/N, got '" + text + "'");
    }
    String[] parts = text.split("/");
    return new Shard(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
  }

  /** Returns the sites in which this shard's gateways and subscribers are. */
  public List<String> selectSites(Topology topology) {
    List<String> sites = topology.listSites();
    if (count > 1 && count % sites.size() != 0) {
      throw new IllegalArgumentException(
          "the number of shards must be a multiple of the "
              + sites.size()
              + " sites, got "
              + count);
    }
    return count == 1 ? sites : List.of(sites.get(index % sites.size()));
  }

  /** Returns the transformers of each of this shard's gateways. */
  public List<List<Transformer>> selectGateways(Topology topology, int gatewaysPerSite) {
    int shardsPerSite = Math.max(1, count / topology.listSites().size());
    int firstPart = index / topology.listSites().size() * gatewaysPerSite;
    long partCount = (long) shardsPerSite * gatewaysPerSite;
    List<List<Transformer>> gateways = new ArrayList<>();
    for (String site : selectSites(topology)) {
      List<Transformer> transformers =
          topology.transformers().stream()
              .filter(transformer -> transformer.site().equals(site))
              .toList();
      for (long part = firstPart; part < firstPart + gatewaysPerSite; part++) {
        gateways.add(
            transformers.subList(
                (int) (transformers.size() * part / partCount),
                (int) (transformers.size() * (part + 1) / partCount)));
      }
    }
    gateways.removeIf(List::isEmpty);
    return gateways;
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
