package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.wire.WireWriter;
import java.util.Objects;
import org.junit.jupiter.api.Test;

final class DeferredBatchesTest {
  private static final int MAX_DEPTH = 8;

  private final DeferredBatches batches = new DeferredBatches(1_000, MAX_DEPTH, 0);

  private static byte[] createPayload(long batchId) {
    return new WireWriter().writeLong(batchId).toByteArray();
  }

  private void deliverBatch(long batchId) {
    batches.addBatch(createPayload(batchId), () -> () -> {});
  }

  /** Returns whether the PUBACK has confirmed the batch. */
  private boolean publishBatch(long batchId) {
    batches.expectBatch(createPayload(batchId));
    batches.recordAcceptance(batchId);
    return batches.removeUnconfirmedIds().isEmpty();
  }

  @Test
  void aPubAckConfirmsOnlyBehindAnUnacknowledgedBatchAndUpToTheMaximumDepth() {
    assertThat(publishBatch(1)).isFalse();
    deliverBatch(1);
    for (long batchId = 2; batchId <= MAX_DEPTH; batchId++) {
      assertThat(publishBatch(batchId)).isTrue();
    }
    assertThat(publishBatch(MAX_DEPTH + 1)).isFalse();
  }

  @Test
  void theFirstArrivalConfirmsTheAcceptedBatchesThatWerePublishedWithIt() {
    for (long batchId = 1; batchId <= 4; batchId++) {
      batches.expectBatch(createPayload(batchId));
    }
    batches.recordAcceptance(1);
    batches.recordAcceptance(2);
    deliverBatch(1);
    batches.recordAcceptance(3);
    assertThat(batches.removeUnconfirmedIds()).containsExactly(4L);
  }

  @Test
  void inheritedBatchesThatArriveLateCountTowardTheDepthAtAPublication() {
    for (long batchId = 1; batchId <= 3; batchId++) {
      batches.expectBatch(createPayload(batchId));
      batches.recordAcceptance(batchId);
    }
    for (int count = 0; count < MAX_DEPTH - 2; count++) {
      deliverBatch(100 + count);
    }
    deliverBatch(1);
    assertThat(batches.removeUnconfirmedIds()).containsExactly(3L);
  }

  @Test
  void aPubAckConfirmsNothingBehindTheBatchesOfAnEarlierConnection() {
    deliverBatch(100);
    assertThat(publishBatch(1)).isFalse();
  }

  @Test
  void aPubAckConfirmsNothingOnceTheBrokerHasDeliveredPastUnacknowledgedBatches() {
    for (long batchId = 1; batchId <= 4; batchId++) {
      publishBatch(batchId);
      deliverBatch(batchId);
    }
    assertThat(publishBatch(5)).isFalse();
  }

  @Test
  void countsAConfirmedBatchThatALaterOneOvertakes() {
    publishBatch(1);
    deliverBatch(1);
    publishBatch(2);
    publishBatch(3);
    Objects.requireNonNull(batches.pollBatch(id -> true)).acknowledgement().run();
    deliverBatch(3);
    assertThat(batches.pollDroppedCount()).isOne();
    assertThat(batches.getDepth()).isOne();
    assertThat(batches.getWithheldBytes()).isZero();
  }
}
