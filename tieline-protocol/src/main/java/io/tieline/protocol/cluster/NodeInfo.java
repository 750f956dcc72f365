package io.tieline.protocol.cluster;

import io.tieline.protocol.runtime.Endpoint;

/**
 * A node. Its name is unique in the cluster.
 *
 * @param rack its failure domain within the site; empty if it shares none beyond its host
 * @param host its machine; empty if it shares none
 */
public record NodeInfo(
    String name, String site, Endpoint endpoint, String httpUrl, String rack, String host) {
  public NodeInfo(String name, String site, Endpoint endpoint, String httpUrl) {
    this(name, site, endpoint, httpUrl, "", "");
  }

  public NodeInfo withRack(String newRack) {
    return new NodeInfo(name, site, endpoint, httpUrl, newRack, host);
  }

  public NodeInfo withHost(String newHost) {
    return new NodeInfo(name, site, endpoint, httpUrl, rack, newHost);
  }

  /** Returns whether {@code other}, a node of the same site, is this node or on its host. */
  public boolean sharesHostWith(NodeInfo other) {
    return host.isEmpty() ? name.equals(other.name) : host.equals(other.host);
  }

  /** Returns whether {@code other} is in this node's rack. A host without a rack is its own. */
  public boolean sharesRackWith(NodeInfo other) {
    return rack.equals(other.rack) && (!rack.isEmpty() || sharesHostWith(other));
  }
}
