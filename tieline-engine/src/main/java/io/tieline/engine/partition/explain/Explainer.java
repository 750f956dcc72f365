package io.tieline.engine.partition.explain;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.explain.Explanation.Kind;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.link.PartialAddress;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.control.ControlClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Explains a view by asking its owner, and then the owner of one input behind each link that the
 * answer names as a cause. That tells a cut link from an input that is stale at its own owner.
 *
 * <p>Callbacks run once on the event loop, within 4 s and possibly before the method returns.
 */
public final class Explainer {
  /** The control method whose reply is an {@link Explanation}. Only the owner answers. */
  public static final String EXPLAIN_METHOD = "partition.explain";

  /** The control method whose reply is an {@link InputList}. Any joined replica answers. */
  public static final String INPUTS_METHOD = "partition.inputs";

  private static final long WALK_TIMEOUT_NS = 2_500_000_000L;
  private static final int MAX_FOLLOWED_LINK_COUNT = 64;

  private final EventLoop loop;
  private final PartitionQueries queries;

  public Explainer(EventLoop loop, Directory directory, ControlClient client) {
    this.loop = loop;
    queries = new PartitionQueries(directory, client);
  }

  public void explain(ActorAddress address, Consumer<Explanation> callback) {
    Walk walk = new Walk();
    queries.findPartition(
        address, partitionId -> walk.explainView(address, partitionId, callback), callback);
  }

  /** Lists direct inputs. A failure has the kind {@link Kind#NOT_FOUND} or {@link Kind#OWNER}. */
  public void listInputs(
      ActorAddress address,
      int limit,
      Consumer<InputList> onSuccess,
      Consumer<Explanation> onFailure) {
    queries.findPartition(
        address,
        partitionId ->
            queries.sendQuery(
                INPUTS_METHOD,
                partitionId,
                address,
                limit,
                reply -> onSuccess.accept(InputList.read(reply)),
                onFailure),
        onFailure);
  }

  /** The requests of one explanation. */
  private final class Walk {
    private final long deadlineNs = loop.getNowNs() + WALK_TIMEOUT_NS;
    private int followedLinkCount;

    void explainView(ActorAddress address, int partitionId, Consumer<Explanation> callback) {
      queries.sendQuery(
          EXPLAIN_METHOD,
          partitionId,
          address,
          0,
          reply -> followLinks(Explanation.read(reply, 0), callback),
          callback);
    }

    /** The owner of a partial explains the member that is furthest behind. */
    private void followLink(Explanation link, Consumer<Explanation> callback) {
      ActorAddress address = ActorAddress.parse(link.subject());
      PartialAddress partial = Objects.requireNonNull(PartialAddress.decode(address));
      String firstMember =
          new ActorAddress(partial.memberType(), partial.memberIds().getFirst()).toString();
      if (loop.getNowNs() >= deadlineNs || followedLinkCount++ >= MAX_FOLLOWED_LINK_COUNT) {
        callback.accept(link.withSubject(firstMember));
        return;
      }
      explainView(
          address,
          link.partitionId(),
          input -> {
            String member = input.subject().equals(link.subject()) ? firstMember : input.subject();
            callback.accept(
                link.withSubject(member).withCauses(List.of(input.withSubject(member))));
          });
    }

    private void followLinks(Explanation explanation, Consumer<Explanation> callback) {
      if (explanation.kind() == Kind.LINK) {
        followLink(explanation, callback);
        return;
      }
      List<Explanation> causes = new ArrayList<>(explanation.causes());
      if (causes.isEmpty()) {
        callback.accept(explanation);
        return;
      }
      int[] pendingCount = {causes.size()};
      for (int index = 0; index < causes.size(); index++) {
        int causeIndex = index;
        followLinks(
            causes.get(index),
            cause -> {
              causes.set(causeIndex, cause);
              if (--pendingCount[0] == 0) {
                callback.accept(explanation.withCauses(List.copyOf(causes)));
              }
            });
      }
    }
  }
}
