package io.tieline.testkit.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RandomFaultTest {
  private static final long FIRST_SEED = Long.getLong("replication.firstSeed", 1);
  private static final long SEED_COUNT = Long.getLong("replication.seeds", 400);

  @Test
  void groupsStayConsistentAndConverge() {
    checkSeeds(LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT));
  }

  @Test
  void groupsWithCheckpointsStayConsistentAndConverge() {
    checkSeeds(LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT / 3).map(seed -> -seed));
  }

  private static void checkSeeds(LongStream seeds) {
    List<String> failures =
        seeds
            .parallel()
            .mapToObj(RandomFaultTest::runSeed)
            .filter(failure -> !failure.isEmpty())
            .toList();

    assertThat(failures.stream().limit(5)).as("%d failed seeds", failures.size()).isEmpty();
  }

  private static String runSeed(long seed) {
    try {
      new RandomFaultRun(seed).run();
      return "";
    } catch (RuntimeException | AssertionError failure) {
      return "\n"
          + failure
          + " at "
          + failure.getStackTrace()[0]
          + "\nreplay: mvn -pl tieline-testkit -am test -Dtest=RandomFaultTest"
          + " -Dreplication.seeds=1 -Dreplication.log=true -Dreplication.firstSeed="
          + seed;
    }
  }
}
