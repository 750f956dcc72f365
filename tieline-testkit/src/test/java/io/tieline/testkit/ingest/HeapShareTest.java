package io.tieline.testkit.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.HeapShare;
import io.tieline.testkit.issue.KnownIssue;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class HeapShareTest {
  @Test
  void theSharesOfClientStateFitInTheHeap() {
    long percent =
        Arrays.stream(HeapShare.values()).mapToLong(share -> share.computeBytes(100)).sum();
    KnownIssue.expectFailure("percent", () -> assertThat(percent).as("percent").isLessThan(100));
  }
}
