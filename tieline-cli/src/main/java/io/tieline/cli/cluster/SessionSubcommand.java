package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.PositiveIntegerConverter;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that runs in one {@link AdminSession}. */
abstract class SessionSubcommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin ConnectionOptions connection;
  @Mixin OutputOptions output;

  @Option(
      names = "--timeout-seconds",
      converter = PositiveIntegerConverter.class,
      paramLabel = "N",
      description = "How long to retry each step. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 120;

  /** Returns the exit code. */
  abstract int runCommand(AdminSession session) throws IOException, InterruptedException;

  final void printProgress(String message) {
    PrintWriter errorOutput = command.commandLine().getErr();
    errorOutput.println(message);
    errorOutput.flush();
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (AdminSession session =
        new AdminSession(connection.getCredentials(), Duration.ofSeconds(timeoutSeconds))) {
      return runCommand(session);
    }
  }
}
