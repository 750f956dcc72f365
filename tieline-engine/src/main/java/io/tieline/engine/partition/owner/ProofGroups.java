package io.tieline.engine.partition.owner;

import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.link.StaleReason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Groups the rows of a partition by what their proofs depend on.
 *
 * <p>Every row depends on the owner. A source also depends on its feed. A view depends on all that
 * its local inputs depend on, and on its own {@link InputProof}. So a view never inherits the
 * dependencies of a view that it does not link, and two partitions whose regions link each other's
 * transformers do not wait for each other.
 */
final class ProofGroups {
  /** In {@code dependencies}, feed {@code n} is bit 2n, and input proof {@code n} is bit 2n + 1. */
  static final class Group {
    private final int number;
    private BitSet dependencies = new BitSet();
    private int referenceCount;
    private Proof proof = Proof.NONE;
    private long proofEpoch;
    private Proof feedProof = Proof.NONE;
    private long feedEpoch;

    /** The numbers of the input proofs among {@link #dependencies}. */
    private int[] inputNumbers = {};

    private Group(int number) {
      this.number = number;
    }

    int getNumber() {
      return number;
    }
  }

  /** The delay of the next confirmations for each feed proof that was combined, and its limit. */
  private static final long FEED_DELAY_NS = 100_000;

  private static final long MAX_FEED_DELAY_NS = 50_000_000;
  private static final Proof UNLIMITED =
      new Proof(Long.MAX_VALUE, 0, StaleReason.OWNER_UNREACHABLE);

  private final ActorGraph graph;
  private final OwnerLog log;
  private final FeedMonitor feeds;
  private final RemoteInputs inputs;
  private final List<Group> groups = new ArrayList<>();
  private final Map<BitSet, Group> groupsByDependencies = new HashMap<>();
  private final ArrayDeque<Group> freeGroups = new ArrayDeque<>();
  private final List<Group> groupsByView = new ArrayList<>();
  private final BitSet outdatedViews = new BitSet();
  private final BitSet scratch = new BitSet();
  private Proof ownerProof = Proof.NONE;
  private long epoch = 1;
  private @Nullable Proof[] feedProofs = {};
  private long feedEpoch = 1;
  private long feedEpochNs;
  private long feedRevision = -1;
  private long combinedFeedCount;

  ProofGroups(ActorGraph graph, OwnerLog log, FeedMonitor feeds, RemoteInputs inputs) {
    this.graph = graph;
    this.log = log;
    this.feeds = feeds;
    this.inputs = inputs;
    for (int view = 0; view < graph.getViews().getCount(); view++) {
      onViewAdded(view);
      outdatedViews.set(view, !graph.getViews().getNode(view).isRemote());
    }
  }

  /** Gives a new index the group without dependencies, until the next {@link #regroupViews}. */
  void onViewAdded(int view) {
    if (view == groupsByView.size()) {
      scratch.clear();
      groupsByView.add(acquireGroup());
    }
  }

  Group getViewGroup(int view) {
    return groupsByView.get(view);
  }

  /** Returns the group of a source that depends on {@code feedId}. The caller releases it. */
  Group acquireSourceGroup(int feedId) {
    scratch.clear();
    addFeed(feedId);
    return acquireGroup();
  }

  /** Returns the group of a row that depends on all of {@code views}. The caller releases it. */
  Group acquireUnionGroup(IntStream views) {
    scratch.clear();
    views.mapToObj(groupsByView::get).forEach(group -> scratch.or(group.dependencies));
    return acquireGroup();
  }

  void releaseGroup(Group group) {
    if (--group.referenceCount == 0) {
      groupsByDependencies.remove(group.dependencies);
      freeGroups.add(group);
    }
  }

  void onFeedChanged(int view, int oldFeedId, int feedId) {
    // When a gateway returns, only the first of a view's sources can change the view's group.
    if (oldFeedId != FeedTable.NO_FEED || !groupsByView.get(view).dependencies.get(2 * feedId)) {
      outdatedViews.set(view);
    }
  }

  void markOutdated(int view) {
    outdatedViews.set(view);
  }

  /** Regroups the outdated views, passing each whose group changed to {@code listener}. */
  void regroupViews(IntConsumer listener) {
    for (int view = outdatedViews.nextSetBit(0); view >= 0; view = outdatedViews.nextSetBit(0)) {
      outdatedViews.clear(view);
      collectDependencies(view);
      Group oldGroup = groupsByView.get(view);
      if (!scratch.equals(oldGroup.dependencies)) {
        groupsByView.set(view, acquireGroup());
        releaseGroup(oldGroup);
        graph.getViews().getNode(view).parents().forEachInt(outdatedViews::set);
        listener.accept(view);
      }
    }
  }

  /**
   * Starts a new epoch, in which each group's proof is computed again when it is first read.
   * Confirmations only raise proofs, so with many feeds they count after a delay.
   */
  void renewProofs(Proof ownerProof) {
    this.ownerProof = ownerProof;
    epoch++;
    if (log.getNowNs() - feedEpochNs
        >= Math.min(MAX_FEED_DELAY_NS, combinedFeedCount * FEED_DELAY_NS)) {
      discardFeedProofs();
    }
  }

  private void discardFeedProofs() {
    epoch++;
    feedEpoch++;
    feedEpochNs = log.getNowNs();
    feedRevision = feeds.getRevision();
    combinedFeedCount = 0;
    Arrays.fill(feedProofs, null);
  }

  Proof getOwnerProof() {
    return ownerProof;
  }

  Proof getProof(int groupNumber) {
    if (feedRevision != feeds.getRevision()) {
      discardFeedProofs();
    }
    Group group = groups.get(groupNumber);
    if (group.proofEpoch != epoch) {
      if (group.feedEpoch != feedEpoch) {
        group.feedProof = combineFeeds(group.dependencies);
        group.feedEpoch = feedEpoch;
      }
      Proof proof = ownerProof.combineWith(group.feedProof);
      for (int inputNumber : group.inputNumbers) {
        proof = proof.combineWith(inputs.getProof(inputNumber));
      }
      group.proof = proof;
      group.proofEpoch = epoch;
    }
    return group.proof;
  }

  private Proof combineFeeds(BitSet dependencies) {
    if (feedProofs.length <= dependencies.length() / 2) {
      feedProofs = Arrays.copyOf(feedProofs, dependencies.length() / 2 + 1);
    }
    Proof proof = UNLIMITED;
    for (int bit = dependencies.nextSetBit(0); bit >= 0; bit = dependencies.nextSetBit(bit + 1)) {
      if (bit % 2 == 0) {
        Proof feedProof = feedProofs[bit / 2];
        if (feedProof == null) {
          feedProof = feeds.getProof(bit / 2);
          feedProofs[bit / 2] = feedProof;
        }
        proof = proof.combineWith(feedProof);
        combinedFeedCount++;
      }
    }
    return proof;
  }

  private void collectDependencies(int view) {
    scratch.clear();
    ViewNode node = graph.getViews().getNode(view);
    for (int feedId : graph.getViews().getFeedIds(view, graph.getSources())) {
      addFeed(feedId);
    }
    for (int index = 0; index < node.inputs().size(); index++) {
      scratch.or(groupsByView.get(node.inputs().getInt(index)).dependencies);
    }
    InputProof inputProof = inputs.findInputProof(view);
    if (inputProof != null) {
      scratch.set(2 * inputProof.getNumber() + 1);
    }
  }

  private void addFeed(int feedId) {
    if (feedId != FeedTable.NO_FEED) {
      scratch.set(2 * feedId);
    }
  }

  /** Returns the group whose dependencies are those in {@link #scratch}. */
  private Group acquireGroup() {
    Group group = groupsByDependencies.get(scratch);
    if (group == null) {
      group = freeGroups.size() > RowTable.GROUP_REUSE_DISTANCE ? freeGroups.poll() : null;
      if (group == null) {
        group = new Group(groups.size());
        groups.add(group);
      }
      group.dependencies = (BitSet) scratch.clone();
      group.proofEpoch = 0;
      group.feedEpoch = 0;
      group.inputNumbers =
          scratch.stream().filter(bit -> bit % 2 == 1).map(bit -> bit / 2).toArray();
      groupsByDependencies.put(group.dependencies, group);
    }
    group.referenceCount++;
    return group;
  }
}
