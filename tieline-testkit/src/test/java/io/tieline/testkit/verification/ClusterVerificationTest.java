package io.tieline.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.testkit.verification.check.Verdict;
import io.tieline.testkit.verification.fault.FaultKind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A short run on real processes. It asserts the promises that hold at any speed. */
@Tag("slow")
class ClusterVerificationTest {
  @Test
  void keepsPromisesThroughEmptyDiskAndSplit() throws IOException, InterruptedException {
    Topology topology = TopologyGenerator.generate(GridShape.create(200, 8, 2, 1));
    LocalClusterOptions options =
        LocalClusterOptions.create("grid", topology.listSites())
            .withJvmOptions(List.of("-XX:TieredStopAtLevel=1"));
    List<FaultKind> kinds = List.of(FaultKind.EMPTY_DISK, FaultKind.SPLIT_SITES);

    Verdict verdict =
        Verdict.checkHistory(
            new ClusterVerification(topology, 1, 1, line -> {})
                .recordLocalRun(options, kinds, null));

    assertThat(verdict.violations()).allMatch(violation -> violation.check().dependsOnSpeed());
    assertThat(verdict.faultCount()).isGreaterThanOrEqualTo(kinds.size());
    assertThat(verdict.cutCopyCount()).isPositive();
    assertThat(verdict.readingCount()).isPositive();
  }
}
