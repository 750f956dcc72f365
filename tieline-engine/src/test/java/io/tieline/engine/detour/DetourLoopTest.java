package io.tieline.engine.detour;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.EventLoop;
import java.lang.reflect.Method;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class DetourLoopTest {
  /** An inherited default method would hide the wrapped loop's value. */
  @Test
  void delegatesEveryMethodExceptTheEpochCheck() {
    assertThat(
            Arrays.stream(DetourLoop.class.getMethods())
                .filter(method -> method.getDeclaringClass() == EventLoop.class)
                .map(Method::getName))
        .containsExactly("setEpochCheck");
  }
}
