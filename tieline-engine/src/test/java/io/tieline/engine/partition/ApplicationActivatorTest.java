package io.tieline.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class ApplicationActivatorTest {
  private static final String WITHDRAWN = VoterVersions.WITHDRAWN_PREFIX + "v1";

  private static String chooseBesideTwoWithdrawnStates(String thirdVersion) {
    return ApplicationActivator.chooseVersion(
        "v1", Map.of("a", WITHDRAWN, "b", WITHDRAWN, "c", thirdVersion), 3);
  }

  @Test
  void choosesAWithdrawnStateOnlyIfNoVoterCanHaveTheTrueOne() {
    assertThat(chooseBesideTwoWithdrawnStates("v1")).isEqualTo("v1");
    assertThat(chooseBesideTwoWithdrawnStates("")).isEmpty();
    assertThat(chooseBesideTwoWithdrawnStates(WITHDRAWN)).isEqualTo(WITHDRAWN);
  }
}
