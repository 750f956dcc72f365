package io.tieline.protocol.cluster;

import io.tieline.protocol.runtime.Endpoint;

/**
 * A node. Its name is unique in the cluster.
 *
 * @param rack its failure domain within the site; empty if it shares none
 */
public record NodeInfo(String name, String site, Endpoint endpoint, String httpUrl, String rack) {
  public NodeInfo(String name, String site, Endpoint endpoint, String httpUrl) {
    this(name, site, endpoint, httpUrl, "");
  }

  public NodeInfo withRack(String newRack) {
    return new NodeInfo(name, site, endpoint, httpUrl, newRack);
  }

  /** Returns whether {@code other}, a node of the same site, is this node or in its rack. */
  public boolean sharesRackWith(NodeInfo other) {
    return rack.isEmpty() ? name.equals(other.name) : rack.equals(other.rack);
  }
}
