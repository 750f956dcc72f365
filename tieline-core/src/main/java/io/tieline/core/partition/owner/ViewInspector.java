package io.tieline.core.partition.owner;

import io.tieline.api.ActorAddress;
import io.tieline.core.partition.explain.Explanation;
import io.tieline.core.partition.explain.Explanation.Kind;
import io.tieline.core.partition.state.ActorGraph;
import io.tieline.core.partition.state.FeedTable.Feed;
import io.tieline.core.partition.state.SourceTable;
import io.tieline.core.partition.state.ViewNode;
import io.tieline.core.partition.state.ViewTable;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.ViewStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Answers one request for an explanation, from what the owner of one partition knows. */
final class ViewInspector {
  private static final int MAX_EXAMPLE_COUNT = 5;
  private static final int MAX_LINK_COUNT = 32;
  private static final int MAX_DEPTH = 4;

  private final int partitionId;
  private final ActorGraph graph;
  private final ViewTable views;
  private final SourceTable sources;
  private final OwnerLog log;
  private final ProofGroups groups;
  private final FeedMonitor feeds;
  private final RemoteInputs inputs;

  ViewInspector(
      int partitionId,
      ActorGraph graph,
      OwnerLog log,
      ProofGroups groups,
      FeedMonitor feeds,
      RemoteInputs inputs) {
    this.partitionId = partitionId;
    this.graph = graph;
    this.log = log;
    this.groups = groups;
    this.feeds = feeds;
    this.inputs = inputs;
    views = graph.getViews();
    sources = graph.getSources();
  }

  Explanation explain(ActorAddress address) {
    int typeIndex = graph.getSettings().findTypeIndex(address.type());
    int handle = graph.findHandle(typeIndex, address.id());
    if (handle < 0) {
      return Explanation.createFailure(
          Kind.NOT_FOUND,
          address.toString(),
          partitionId,
          "partition " + partitionId + " does not have it");
    }
    if (isStale(groups.getOwnerProof())) {
      return createFinding(
          Kind.OWNER,
          address.toString(),
          groups.getOwnerProof(),
          false,
          "no majority of partition " + partitionId + " has confirmed its owner recently");
    }
    return graph.isSourceType(typeIndex) ? explainSource(address, handle) : explainView(handle, 0);
  }

  private Explanation explainSource(ActorAddress address, int handle) {
    int feedId = sources.getFeedId(handle);
    Proof proof = groups.getOwnerProof();
    if (graph.getFeeds().findFeed(feedId) != null) {
      proof = proof.combineWith(feeds.getProof(feedId));
    }
    List<Explanation> causes = new ArrayList<>();
    addSourceCauses(address, List.of(handle), true, causes);
    return createFinding(
            Kind.VIEW, address.toString(), proof, sources.isSilent(handle), "at its owner")
        .withCauses(causes);
  }

  private Explanation explainView(int view, int depth) {
    ViewNode node = views.getNode(view);
    boolean degraded = views.isDegraded(view);
    List<Integer> nonFreshInputs =
        node.inputs().stream()
            .filter(input -> isStale(getProof(input)) || (degraded && views.isDegraded(input)))
            .sorted(Comparator.comparingLong(input -> getProof(input).timeNs()))
            .toList();
    List<Explanation> causes = new ArrayList<>();
    addSourceCauses(node.address(), node.sources(), degraded, causes);
    addLinkCauses(nonFreshInputs, causes);
    nonFreshInputs.stream()
        .filter(input -> depth < MAX_DEPTH && !views.getNode(input).isRemote())
        .limit(MAX_EXAMPLE_COUNT)
        .forEach(input -> causes.add(explainView(input, depth + 1)));
    String message = "at its owner";
    if (!nonFreshInputs.isEmpty()) {
      message += ", with " + describeInputs(nonFreshInputs) + " of " + node.inputs().size();
    }
    if (views.hasMixedTopology(view)) {
      return new Explanation(
          Kind.VIEW,
          node.address().toString(),
          partitionId,
          ViewStatus.STALE,
          getAgeMs(getProof(view)),
          message + "; a topology change has not yet reached all of its inputs",
          causes);
    }
    return createFinding(Kind.VIEW, node.address().toString(), getProof(view), degraded, message)
        .withCauses(causes);
  }

  /**
   * Adds a finding for each partition of non-fresh remote inputs, which names the oldest of them.
   */
  private void addLinkCauses(List<Integer> nonFreshInputs, List<Explanation> causes) {
    Map<Integer, List<Integer>> inputsByPartition =
        nonFreshInputs.stream()
            .filter(input -> views.getNode(input).isRemote())
            .collect(
                Collectors.groupingBy(
                    input -> views.getNode(input).remotePartitionId(),
                    TreeMap::new,
                    Collectors.toList()));
    for (List<Integer> linked :
        inputsByPartition.values().stream().limit(MAX_LINK_COUNT).toList()) {
      ViewNode oldest = views.getNode(linked.getFirst());
      Proof proof = getProof(linked.getFirst());
      causes.add(
          new Explanation(
              Kind.LINK,
              oldest.address().toString(),
              oldest.remotePartitionId(),
              getStatus(proof, true),
              getAgeMs(proof),
              describeInputs(linked) + " on the link from partition " + oldest.remotePartitionId(),
              List.of()));
    }
  }

  private String describeInputs(List<Integer> nonFreshInputs) {
    long staleCount = nonFreshInputs.stream().filter(input -> isStale(getProof(input))).count();
    return staleCount + " stale and " + (nonFreshInputs.size() - staleCount) + " degraded inputs";
  }

  private void addSourceCauses(
      ActorAddress address, List<Integer> handles, boolean degraded, List<Explanation> causes) {
    Map<Integer, List<Integer>> handlesByFeed =
        handles.stream()
            .collect(Collectors.groupingBy(sources::getFeedId, TreeMap::new, Collectors.toList()));
    handlesByFeed.forEach((feedId, written) -> {
      Feed feed = graph.getFeeds().findFeed(feedId);
      List<Integer> silent = written.stream().filter(sources::isSilent).toList();
      if (causes.size() >= MAX_LINK_COUNT) {
        return;
      }
      if (feed != null && silent.size() < written.size() && isStale(feeds.getProof(feedId))) {
        causes.add(
            createFinding(
                Kind.FEED,
                feed.getName(),
                feeds.getProof(feedId),
                false,
                "cut off or behind; it last wrote "
                    + (written.size() - silent.size())
                    + " of the "
                    + handles.size()
                    + " sources of "
                    + address));
      }
      if (degraded && !silent.isEmpty()) {
        String feedText =
            feed == null
                ? "without a feed"
                : "behind the " + (feed.isLost() ? "lost" : "healthy") + " feed " + feed.getName();
        String examples =
            silent.stream()
                .limit(MAX_EXAMPLE_COUNT)
                .map(sources::getId)
                .collect(Collectors.joining(", "));
        causes.add(
            createFinding(
                Kind.SILENCE,
                address.toString(),
                groups.getOwnerProof(),
                true,
                silent.size()
                    + " of "
                    + handles.size()
                    + " sources are silent "
                    + feedText
                    + ": "
                    + examples
                    + (silent.size() > MAX_EXAMPLE_COUNT ? ", ..." : "")));
      }
    });
  }

  private Proof getProof(int view) {
    return views.getNode(view).isRemote()
        ? inputs.getInputProof(view)
        : groups.getProof(groups.getViewGroup(view).getNumber());
  }

  private Explanation createFinding(
      Kind kind, String subject, Proof proof, boolean degraded, String message) {
    return new Explanation(
        kind,
        subject,
        partitionId,
        getStatus(proof, degraded),
        getAgeMs(proof),
        message,
        List.of());
  }

  private ViewStatus getStatus(Proof proof, boolean degraded) {
    if (isStale(proof)) {
      return ViewStatus.STALE;
    }
    return degraded ? ViewStatus.DEGRADED : ViewStatus.FRESH;
  }

  private boolean isStale(Proof proof) {
    return !proof.hasTime() || log.isExpired(proof.timeNs());
  }

  private long getAgeMs(Proof proof) {
    return proof.hasTime() ? Math.ceilDiv(log.getNowNs() - proof.timeNs(), OwnerLog.NS_PER_MS) : -1;
  }
}
