package io.tieline.protocol.cluster;

import io.tieline.protocol.cluster.Directory.LocationListener;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A client's directory. It polls one node for newer site maps, and after a failure tries a few
 * seeds and nodes of its own site, one node of each site, and the remaining nodes, in that order.
 *
 * <p>That node may be cut off from sites that the client reaches, so each poll also asks a second
 * node, of each site in turn.
 */
public final class RemoteDirectory extends AbstractDirectory {
  private static final long POLL_INTERVAL_NS = 1_000_000_000;
  private static final long MIN_POLL_INTERVAL_NS = 50_000_000;
  private static final long RETRY_INTERVAL_NS = 200_000_000;
  private static final long CALL_TIMEOUT_NS = 3_000_000_000L;
  private static final int FIRST_CANDIDATE_COUNT = 5;

  private final EventLoop loop;
  private final ControlClient control;
  private final List<Endpoint> seeds;
  private final MapCopy copy = new MapCopy();
  private final Timer pollTimer;
  private final int contactIndex;
  private List<Endpoint> candidates;
  private String homeSite;
  private String lastFailure = "no node has answered yet";
  private int candidateIndex;
  private int pollCount;
  private int[] nodeOffsetsBySite = {};
  private long lastPollNs;
  private long lastReplyNs;
  private boolean answered = true;
  private boolean closed;

  /** Creates a directory whose own site is that of the first node that answers. */
  public RemoteDirectory(EventLoop loop, ControlClient control, List<Endpoint> seeds) {
    this(loop, control, seeds, "");
  }

  /** Starts to poll. {@code site} is the client's own site, or empty. */
  public RemoteDirectory(EventLoop loop, ControlClient control, List<Endpoint> seeds, String site) {
    super(loop, control);
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("seeds must hold at least one endpoint");
    }
    this.loop = loop;
    this.control = control;
    this.seeds = List.copyOf(seeds);
    candidates = this.seeds;
    homeSite = site;
    contactIndex = loop.getRandom().nextInt(1 << 20);
    pollTimer = loop.createTimer(this::pollMap);
    pollTimer.scheduleBy(loop.getNowNs());
  }

  /** Returns why the latest failed poll failed, for the error of a caller that gets no map. */
  public String getLastFailure() {
    return lastFailure;
  }

  /** Returns when a node last answered a poll. */
  public long getLastReplyNs() {
    return lastReplyNs;
  }

  /** Returns the node that was polled last. */
  public Endpoint getPolledEndpoint() {
    return candidates.get(candidateIndex);
  }

  /** Stops polling. */
  public void close() {
    closed = true;
    pollTimer.cancel();
  }

  @Override
  public void locateForReading(int typeIndex, List<String> ids, LocationListener listener) {
    locate(
        typeIndex,
        ids,
        new ForwardedLookup(control, this::getPolledEndpoint, typeIndex, ids, listener));
  }

  @Override
  protected void onMapOutdated() {
    pollTimer.scheduleBy(lastPollNs + (answered ? MIN_POLL_INTERVAL_NS : RETRY_INTERVAL_NS));
  }

  private void pollMap() {
    if (closed) {
      return;
    }
    candidateIndex = (candidateIndex + (answered ? 0 : 1)) % candidates.size();
    answered = false;
    lastPollNs = loop.getNowNs();
    pollTimer.scheduleBy(lastPollNs + (getMap() == null ? RETRY_INTERVAL_NS : POLL_INTERVAL_NS));
    Endpoint target = candidates.get(candidateIndex);
    pullMap(target, ControlCallback.of(reply -> handleReply(target, reply), this::handleFailure));
    ClusterMap map = getMap();
    if (map != null) {
      pollNextSite(map, target);
    }
  }

  @Override
  public String getSiteName() {
    return homeSite;
  }

  private void pollNextSite(ClusterMap map, Endpoint polledEndpoint) {
    nodeOffsetsBySite = Arrays.copyOf(nodeOffsetsBySite, map.getSites().size());
    int siteIndex = Math.floorMod(pollCount++, map.getSites().size());
    List<Endpoint> endpoints =
        map.getSites().get(siteIndex).nodes().stream()
            .map(NodeInfo::endpoint)
            .filter(endpoint -> !endpoint.equals(polledEndpoint))
            .toList();
    if (!endpoints.isEmpty()) {
      int offset = nodeOffsetsBySite[siteIndex];
      pullMap(
          endpoints.get(Math.floorMod(contactIndex + offset, endpoints.size())),
          ControlCallback.of(
              reply -> {
                if (MapVersions.read(reply).clusterId() == map.getSettings().clusterId()) {
                  applyUpdate(getPolledEndpoint(), reply);
                } else {
                  nodeOffsetsBySite[siteIndex] = offset + 1;
                }
              },
              message -> nodeOffsetsBySite[siteIndex] = offset + 1));
    }
  }

  private void pullMap(Endpoint target, ControlCallback callback) {
    control.call(
        target,
        MapCopy.PULL_METHOD,
        copy.getVersions().write(new WireWriter()),
        CALL_TIMEOUT_NS,
        callback);
  }

  private void handleReply(Endpoint target, WireReader reply) {
    if (MapVersions.read(reply).clusterId() == 0) {
      handleFailure("the node at " + target + " belongs to no cluster; run 'tieline cluster init'");
      return;
    }
    answered = true;
    lastReplyNs = loop.getNowNs();
    applyUpdate(target, reply);
  }

  /** {@code target} remains the polled node. */
  private void applyUpdate(Endpoint target, WireReader reply) {
    ClusterMap updated = copy.readUpdate(reply);
    if (updated != null && !closed) {
      copy.setMap(updated);
      updateCandidates(updated, target);
      publishMap(updated, homeSite, contactIndex);
    }
    candidateIndex = Math.max(0, candidates.indexOf(target));
  }

  private void handleFailure(String message) {
    lastFailure = message;
    pollTimer.scheduleBy(lastPollNs + RETRY_INTERVAL_NS);
  }

  private void updateCandidates(ClusterMap map, Endpoint source) {
    List<NodeInfo> nodes = map.listNodes();
    if (homeSite.isEmpty()) {
      homeSite =
          nodes.stream()
              .filter(node -> node.endpoint().equals(source))
              .map(NodeInfo::site)
              .findFirst()
              .orElse("");
    }
    List<Endpoint> endpoints = new ArrayList<>(seeds);
    nodes.stream()
        .filter(node -> node.site().equals(homeSite))
        .forEach(node -> endpoints.add(node.endpoint()));
    // Other sites come early, so that the loss of a large site does not delay the news of its
    // takeover.
    Stream<Endpoint> siteContacts =
        map.getSites().stream()
            .map(site -> site.nodes().get(contactIndex % site.nodes().size()).endpoint());
    candidates =
        Stream.of(
                endpoints.stream().distinct().limit(FIRST_CANDIDATE_COUNT),
                siteContacts,
                endpoints.stream(),
                nodes.stream().map(NodeInfo::endpoint))
            .flatMap(stream -> stream)
            .distinct()
            .toList();
  }
}
