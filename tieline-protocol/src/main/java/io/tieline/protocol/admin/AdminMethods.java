package io.tieline.protocol.admin;

/** The names of the administrative control methods. Bodies are in docs/formats/catalog.md. */
public final class AdminMethods {
  /** Returns the node's {@link NodeStatus}. */
  public static final String GET_STATUS = "node.status";

  /** Returns the round trip from the node to each other site; see {@link CutLink}. */
  public static final String GET_SITE_LINKS = "site.links";

  /** Creates the node's replicas of the reserved groups, or of all while the site is not loaded. */
  public static final String CREATE_GROUPS = "node.create-groups";

  /** Request: the cluster id, a list of {@link AddressChange}. Replication uses them for a time. */
  public static final String ANNOUNCE_ADDRESSES = "node.announce-addresses";

  /** Returns the current map of the site, from the leader of its catalog. */
  public static final String READ_CATALOG = "catalog.read";

  /** Applies a delta to the site's map if the map still has the delta's base version. */
  public static final String UPDATE_CATALOG = "catalog.update";

  /** Succeeds if the given topology version is the catalog's current one and is stable. */
  public static final String CHECK_TOPOLOGY = "catalog.check-topology";

  /**
   * Reply: a {@code PublishedVersion}, from a leader that has proven its leadership since the
   * request.
   */
  public static final String READ_TOPOLOGY_VERSION = "catalog.topology-version";

  /**
   * Request: a list of (key, value), the highest known revision. Reply: a refusal, or an empty
   * string and the site map.
   */
  public static final String CHANGE_SETTINGS = "catalog.set";

  /** Adds a record to the catalog's archive of topology changes. */
  public static final String WRITE_ARCHIVE = "catalog.archive-write";

  /** Returns the keys of the archive's records. */
  public static final String LIST_ARCHIVE = "catalog.archive-list";

  /** Returns one record of the archive. */
  public static final String READ_ARCHIVE = "catalog.archive-read";

  /**
   * Request: the first map of another site's next epoch. Reply: whether no other takeover has that
   * epoch.
   */
  public static final String TAKE_OVER_SITE = "catalog.take-over";

  private AdminMethods() {}
}
