package io.tieline.testkit.issue;

/** Turns the assertion of an open bug into an expected failure. */
public final class KnownIssue {
  private KnownIssue() {}

  /**
   * Runs {@code assertion}, which states the promised behavior and must fail while the bug is open.
   * The test's set-up belongs outside of it, so that a broken set-up still fails the test.
   *
   * @param expectedMessage a part of the failure's message, which identifies the bug's assertion
   * @throws AssertionError if {@code assertion} passes, or fails with another message
   */
  public static void expectFailure(String expectedMessage, Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError failure) {
      if (String.valueOf(failure.getMessage()).contains(expectedMessage)) {
        return;
      }
      throw failure;
    }
    throw new AssertionError(
        "expected a failure with the message '%s'; if the bug is fixed, remove expectFailure and the README's entry"
            .formatted(expectedMessage));
  }
}
