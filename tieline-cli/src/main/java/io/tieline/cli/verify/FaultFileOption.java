package io.tieline.cli.verify;

import io.tieline.testkit.verification.history.History;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that describes faults which were injected from outside. */
final class FaultFileOption {
  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description =
          "The faults injected from outside; read after the run. See docs/verification.md.")
  private @Nullable Path file;

  boolean isGiven() {
    return file != null;
  }

  History addFaults(History history) throws IOException {
    return file == null ? history : history.addExternalFaults(file);
  }
}
