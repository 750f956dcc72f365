package io.tieline.engine.partition.owner;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.explain.Explanation;
import io.tieline.engine.partition.explain.Explanation.Kind;
import io.tieline.engine.partition.feed.FeedTable.Feed;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.Partial;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.protocol.link.DegradedReason;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.PartialAddress;
import io.tieline.protocol.link.PartialLayout;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers one request for an explanation, from what the owner of one partition knows. */
final class ViewInspector {
  private static final int MAX_EXAMPLE_COUNT = 5;
  private static final int MAX_LINK_COUNT = 32;
  private static final int MAX_DEPTH = 4;

  private record InputCounts(long staleCount, long degradedCount) {
    static final InputCounts NONE = new InputCounts(0, 0);

    InputCounts add(InputCounts other) {
      return new InputCounts(staleCount + other.staleCount, degradedCount + other.degradedCount);
    }

    @Override
    public String toString() {
      return staleCount + " stale and " + degradedCount + " degraded inputs";
    }
  }

  private final int partitionId;
  private final ActorGraph graph;
  private final ViewTable views;
  private final SourceTable sources;
  private final OwnerLog log;
  private final ProofGroups groups;
  private final FeedMonitor feeds;
  private final RemoteInputs inputs;
  private final long[] row = new long[RowLayout.MAX_LENGTH];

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
    PartialAddress partial = PartialAddress.decode(address);
    int handle =
        partial == null ? graph.findHandle(typeIndex, address.id()) : findWorstMember(partial);
    if (handle < 0) {
      return Explanation.createFailure(
          Kind.NOT_FOUND,
          address.toString(),
          partitionId,
          "partition " + partitionId + " does not have it");
    }
    if (isExpired(groups.getOwnerProof().timeNs())) {
      return createFinding(
          Kind.OWNER,
          address.toString(),
          ViewStatus.STALE,
          getAgeMs(groups.getOwnerProof().timeNs()),
          "no majority of partition " + partitionId + " has confirmed its owner recently");
    }
    return partial == null && graph.isSourceType(typeIndex)
        ? explainSource(address, handle)
        : explainView(handle, 0);
  }

  private int findWorstMember(PartialAddress partial) {
    List<Integer> members = Arrays.stream(views.findOwnedMembers(partial)).boxed().toList();
    return Stream.concat(listNonFreshViews(members, true).stream(), members.stream())
        .findFirst()
        .orElse(-1);
  }

  /** Lists the oldest first. A view that only silence degrades needs {@code listsDegraded}. */
  private List<Integer> listNonFreshViews(List<Integer> candidates, boolean listsDegraded) {
    return candidates.stream()
        .filter(view -> isBehind(view) || (listsDegraded && views.isDegraded(view)))
        .sorted(
            Comparator.<Integer, Boolean>comparing(view -> !isExpired(getProof(view).timeNs()))
                .thenComparingLong(view -> getProof(view).feedTimeNs()))
        .toList();
  }

  private Explanation explainSource(ActorAddress address, int handle) {
    int feedId = sources.getFeedId(handle);
    Proof proof = groups.getOwnerProof();
    if (graph.getFeeds().findFeed(feedId) != null) {
      proof = proof.combineWith(feeds.getProof(feedId));
    }
    List<Explanation> causes = new ArrayList<>();
    addSourceCauses(address, List.of(handle), true, causes);
    graph.readSourceRow(handle, row);
    Freshness freshness = computeFreshness(proof);
    return createFinding(
            Kind.VIEW, address.toString(), freshness.status(), freshness.ageMs(), "at its owner")
        .withCauses(causes);
  }

  private Explanation explainView(int view, int depth) {
    ViewNode node = views.getNode(view);
    boolean degraded = views.isDegraded(view);
    List<Integer> nonFreshInputs = listNonFreshViews(node.localInputs(), degraded);
    long staleCount =
        nonFreshInputs.stream()
            .filter(input -> getFreshness(input).status() == ViewStatus.STALE)
            .count();
    InputCounts counts = new InputCounts(staleCount, nonFreshInputs.size() - staleCount);
    List<Explanation> causes = new ArrayList<>();
    addSourceCauses(node.address(), node.sources(), degraded, causes);
    counts = counts.add(addLinkCauses(view, degraded, causes));
    nonFreshInputs.stream()
        .filter(input -> depth < MAX_DEPTH)
        .limit(MAX_EXAMPLE_COUNT)
        .forEach(input -> causes.add(explainView(input, depth + 1)));
    String message = "at its owner";
    if (!counts.equals(InputCounts.NONE)) {
      message += ", with " + counts + " of " + node.inputs().size();
    }
    if (views.hasMixedTopology(view)) {
      message += "; a topology change has not yet reached all of its inputs";
    }
    Freshness freshness = getFreshness(view);
    return createFinding(
            Kind.VIEW, node.address().toString(), freshness.status(), freshness.ageMs(), message)
        .withCauses(causes);
  }

  /** Adds a finding for each partial with inputs that are not fresh, and counts those. */
  private InputCounts addLinkCauses(int view, boolean degraded, List<Explanation> causes) {
    InputCounts total = InputCounts.NONE;
    int maxCauseCount = causes.size() + MAX_LINK_COUNT;
    for (Partial partial : graph.getPartials().listPartials(view)) {
      Proof proof = inputs.getPartialProof(partial);
      InputCounts counts = countMembers(partial, proof, degraded);
      total = total.add(counts);
      if (!counts.equals(InputCounts.NONE) && causes.size() < maxCauseCount) {
        boolean staleByFeed =
            isExpired(proof.timeNs())
                ? proof.reason() == StaleReason.FEED_BEHIND
                : counts.staleCount() > 0;
        causes.add(
            new Explanation(
                Kind.LINK,
                partial.getAddress().toString(),
                partial.getPartitionId(),
                counts.staleCount() > 0 ? ViewStatus.STALE : ViewStatus.DEGRADED,
                getAgeMs(staleByFeed ? proof.feedTimeNs() : proof.timeNs()),
                counts + " on the link from partition " + partial.getPartitionId(),
                List.of()));
      }
    }
    return total;
  }

  /**
   * A time of {@code proof} that has expired counts as one member, until the row has the number.
   */
  private InputCounts countMembers(Partial partial, Proof proof, boolean countsDegraded) {
    if (partial.getStatus() == Partial.Status.LINK_CUT) {
      return new InputCounts(partial.getMemberCount(), 0);
    }
    long statusCounts = partial.getRowValue(PartialLayout.STATUS_COUNTS);
    long staleCount = Math.max((int) statusCounts, isExpired(proof.timeNs()) ? 1 : 0);
    boolean feedBehind = isExpired(proof.feedTimeNs());
    return new InputCounts(
        staleCount,
        Math.max(
            countsDegraded || feedBehind ? statusCounts >>> Integer.SIZE : 0,
            feedBehind && staleCount == 0 ? 1 : 0));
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
      long feedTimeNs = feeds.getProof(feedId).feedTimeNs();
      if (feed != null && (feed.isLost() || isExpired(feedTimeNs))) {
        causes.add(
            createFinding(
                Kind.FEED,
                feed.getWriterName(),
                ViewStatus.STALE,
                getAgeMs(feedTimeNs),
                describeFeedProblem(feed)
                    + written.size()
                    + " of the "
                    + handles.size()
                    + " sources of "
                    + address));
      }
      if (degraded && !silent.isEmpty()) {
        String feedText =
            feed == null
                ? "without a feed"
                : "behind the "
                    + (feed.isLost() ? "lost" : "healthy")
                    + " feed "
                    + feed.getWriterName();
        String examples =
            silent.stream()
                .limit(MAX_EXAMPLE_COUNT)
                .map(sources::getId)
                .collect(Collectors.joining(", "));
        causes.add(
            createFinding(
                Kind.SILENCE,
                address.toString(),
                ViewStatus.DEGRADED,
                getAgeMs(groups.getOwnerProof().timeNs()),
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
    return groups.getProof(groups.getViewGroup(view).getNumber());
  }

  /** Returns whether the view is stale, or degraded by a feed. */
  private boolean isBehind(int view) {
    Freshness freshness = getFreshness(view);
    return freshness.status() == ViewStatus.STALE
        || freshness.degradedReason() == DegradedReason.FEED_BEHIND;
  }

  private Freshness getFreshness(int view) {
    views.readPublishedRow(view, row);
    return computeFreshness(getProof(view));
  }

  /** Returns the freshness of {@link #row}. Findings use no estimate, and so no wall clock. */
  private Freshness computeFreshness(Proof proof) {
    return Freshness.compute(row, proof, log.getNowNs(), 0, graph.getSettings().staleAfterMs());
  }

  private Explanation createFinding(
      Kind kind, String subject, ViewStatus status, long ageMs, String message) {
    return new Explanation(kind, subject, partitionId, status, ageMs, message, List.of());
  }

  private boolean isExpired(long timeNs) {
    return timeNs == Proof.NO_TIME || log.isExpired(timeNs);
  }

  private long getAgeMs(long timeNs) {
    return Freshness.computeAgeMs(timeNs, log.getNowNs());
  }

  private String describeFeedProblem(Feed feed) {
    if (feed.isTransitFeed()) {
      return "a topology change is moving ";
    }
    return graph.getFeeds().streamOtherInstances(feed).findAny().isPresent()
        ? "one of its instances is stopped, cut off or behind; it last wrote "
        : "cut off or behind; it last wrote ";
  }
}
