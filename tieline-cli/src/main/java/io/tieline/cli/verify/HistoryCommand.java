package io.tieline.cli.verify;

import io.tieline.cli.OutputOptions;
import io.tieline.testkit.verification.check.Verdict;
import io.tieline.testkit.verification.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code verify history}. Exits with 1 on any violation. */
@Command(name = "history", description = "Check a record that 'verify cluster --history' saved.")
final class HistoryCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The record.")
  private Path file;

  @Mixin private FaultFileOption faultFile;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    return printVerdict(faultFile.addFaults(History.read(file)), output);
  }

  /** Returns the exit code. */
  static int printVerdict(History history, OutputOptions output) {
    Verdict verdict = Verdict.checkHistory(history);
    output.printResult(verdict);
    return verdict.violationCount() == 0 ? 0 : 1;
  }
}
