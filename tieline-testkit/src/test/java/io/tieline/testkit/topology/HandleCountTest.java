package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.EditVersions;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Feeds ask a partition again only if its published handle count has changed. */
final class HandleCountTest {
  private static final int FIRST_METER = 12;

  private final TopologyFixture fixture = new TopologyFixture(1, Map.of(), true);

  @Test
  void growsAlsoWhenSourcesReturnToTheirFormerHandles() {
    int homeTransformer = fixture.draft.transformers[FIRST_METER];
    for (int meterCount : new int[] {2, 2, 1}) {
      checkMoveRaisesHandleCount(meterCount, 0);
      checkMoveRaisesHandleCount(meterCount, homeTransformer);
    }
  }

  private void checkMoveRaisesHandleCount(int meterCount, int transformer) {
    int partitionId =
        fixture.cluster.locatePartition(ActorAddress.parse("transformer/T" + transformer));
    int formerCount = getHandleCount(partitionId);

    Arrays.fill(fixture.draft.transformers, FIRST_METER, FIRST_METER + meterCount, transformer);
    fixture.applyDraft();

    assertThat(getHandleCount(partitionId)).isGreaterThan(formerCount);
  }

  private int getHandleCount(int partitionId) {
    return EditVersions.findPublished(fixture.cluster.getMergedMap(), partitionId).handleCount();
  }
}
