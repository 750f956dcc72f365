package io.tieline.engine.topology.client;

import io.tieline.engine.partition.change.ChangeProgress;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.TopologyQuery;

/** The names and payloads of the control methods that read a partition's topology and changes. */
public final class TopologyMethods {
  /** Request: a partition id, a status to wait for. Reply: its {@link ChangeStatus}. */
  public static final String STATUS_METHOD = "topology.status";

  /**
   * Request: a partition id, a {@link TopologyQuery}, a page's position, an offset in that page.
   * Reply: status, newest version, the end position, the page's length, one chunk of it.
   */
  public static final String READ_METHOD = "topology.read";

  /**
   * Request: a partition id, an {@code AncestorQuery}. Reply: status, newest version, the selected
   * topology; empty if that exceeds a page.
   */
  public static final String ANCESTORS_METHOD = "topology.ancestors";

  /** Request: a partition id, addresses. Reply: for each, where its stored readings are. */
  public static final String REFERENCES_METHOD = "topology.references";

  /** Request: a partition id. Reply: its {@link ChangeProgress}. */
  public static final String PROGRESS_METHOD = "topology.progress";

  /** Request: a partition id. Reply: the keys of its retained exports. */
  public static final String LIST_EXPORTS_METHOD = "topology.list-exports";

  /** Request: a partition id, a key. Reply: that retained export; empty if it has been released. */
  public static final String READ_EXPORT_METHOD = "topology.read-export";

  /** Request: a partition id, a site index. Succeeds if this node reaches that site. */
  public static final String PROBE_METHOD = "topology.probe";

  /** Request: a partition id, commands. Each is submitted once the previous one has succeeded. */
  public static final String SUBMIT_ALL_METHOD = "topology.submit-all";

  private TopologyMethods() {}
}
