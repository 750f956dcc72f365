package io.tieline.cli;

import io.tieline.cli.ingest.IngestCommand;
import io.tieline.cli.node.ServerCommand;
import io.tieline.cli.security.SecurityCommand;
import io.tieline.cli.view.ExplainCommand;
import io.tieline.cli.view.GetCommand;
import io.tieline.cli.view.WatchCommand;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point. A failed command prints its cause without a stack trace and exits with 1. */
@Command(
    name = "tieline",
    description = "A streaming actor graph whose views stay coherent while the network splits.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      io.tieline.cli.cluster.ClusterCommand.class,
      io.tieline.cli.local.LocalCommand.class,
      io.tieline.cli.topology.TopologyCommand.class,
      io.tieline.cli.bench.LoadCommand.class,
      io.tieline.cli.bench.BenchCommand.class,
      ServerCommand.class,
      GetCommand.class,
      WatchCommand.class,
      ExplainCommand.class,
      IngestCommand.class,
      SecurityCommand.class,
      io.tieline.cli.local.DemoCommand.class,
      io.tieline.cli.verify.VerifyCommand.class,
      io.tieline.cli.source.SourceCommand.class,
      io.tieline.cli.rule.RulesCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Creates the parser with every subcommand. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((exception, commandLine, parseResult) -> {
          commandLine.getErr().println("error: " + describeFailure(exception));
          if (System.getenv("TIELINE_DEBUG") != null) {
            exception.printStackTrace(commandLine.getErr());
          }
          return 1;
        });
  }

  private static String describeFailure(Throwable failure) {
    return switch (failure) {
      case java.nio.file.NoSuchFileException missing -> "file not found: " + missing.getFile();
      case java.nio.file.AccessDeniedException denied -> "permission denied: " + denied.getFile();
      default -> {
        Throwable cause = failure.getCause();
        String message = failure.getMessage();
        if (cause != null && (message == null || message.equals(cause.toString()))) {
          yield describeFailure(cause);
        }
        yield message == null ? failure.toString() : message;
      }
    };
  }
}
