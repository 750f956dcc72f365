package io.tieline.cli;

import io.tieline.cli.bench.BenchCommand;
import io.tieline.cli.bench.LoadCommand;
import io.tieline.cli.cluster.ClusterCommand;
import io.tieline.cli.feed.FeedsCommand;
import io.tieline.cli.ingest.IngestCommand;
import io.tieline.cli.local.DemoCommand;
import io.tieline.cli.local.LocalCommand;
import io.tieline.cli.node.ServerCommand;
import io.tieline.cli.rule.RulesCommand;
import io.tieline.cli.security.SecurityCommand;
import io.tieline.cli.sink.SinkCommand;
import io.tieline.cli.source.SourceCommand;
import io.tieline.cli.topology.TopologyCommand;
import io.tieline.cli.verify.VerifyCommand;
import io.tieline.cli.view.EventsCommand;
import io.tieline.cli.view.ExplainCommand;
import io.tieline.cli.view.GetCommand;
import io.tieline.cli.view.QueryCommand;
import io.tieline.cli.view.ReadingsCommand;
import io.tieline.cli.view.ReportCommand;
import io.tieline.cli.view.SamplesCommand;
import io.tieline.cli.view.WatchCommand;
import java.io.PrintWriter;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.security.Security;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The entry point. A failed command prints its cause without a stack trace and exits with 1. */
@Command(
    name = "tieline",
    description = "A streaming actor graph whose views stay coherent while the network splits.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.ManifestVersion.class,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          LocalCommand.class,
          TopologyCommand.class,
          IngestCommand.class,
          GetCommand.class,
          WatchCommand.class,
          ExplainCommand.class,
          QueryCommand.class,
          ReadingsCommand.class,
          EventsCommand.class,
          SamplesCommand.class,
          ReportCommand.class,
          FeedsCommand.class,
          SourceCommand.class,
          SinkCommand.class,
          RulesCommand.class,
          ServerCommand.class,
          ClusterCommand.class,
          SecurityCommand.class,
          LoadCommand.class,
          BenchCommand.class,
          VerifyCommand.class,
          CommandLine.HelpCommand.class);

  /** Reads the version from the jar's manifest, which a directory of classes lacks. */
  static final class ManifestVersion implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"tieline " + Objects.requireNonNullElse(version, "(not packaged)")};
    }
  }

  private Main() {}

  /**
   * A node that keeps its host name at a new IP address joins only once its peers dial it there.
   */
  private static void limitDnsCache() {
    for (String property :
        List.of("networkaddress.cache.ttl", "networkaddress.cache.negative.ttl")) {
      Security.setProperty(property, "1");
    }
  }

  public static void main(String[] arguments) {
    limitDnsCache();
    // Building the parsers of all subcommands would take most of a short command's time.
    List<Class<?>> selected =
        SUBCOMMANDS.stream()
            .filter(type ->
                type != CommandLine.HelpCommand.class
                    && arguments.length > 0
                    && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    System.exit(createCommandLine(selected.isEmpty() ? SUBCOMMANDS : selected).execute(arguments));
  }

  /** Creates the parser with every subcommand. */
  public static CommandLine createCommandLine() {
    return createCommandLine(SUBCOMMANDS);
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine parser = new CommandLine(new Main());
    subcommands.forEach(parser::addSubcommand);
    return parser
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .registerConverter(URI.class, Main::parseUrl)
        .setExecutionStrategy(Main::executeCommand)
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

  /** A {@link PrintWriter} hides write errors, so a truncated export would look complete. */
  private static int executeCommand(CommandLine.ParseResult parseResult) {
    int exitCode = new CommandLine.RunLast().execute(parseResult);
    CommandLine parser = parseResult.commandSpec().commandLine();
    if (!parser.getOut().checkError()) {
      return exitCode;
    }
    parser
        .getErr()
        .println("error: cannot write to standard output; the disk is full or the pipe is closed");
    return exitCode == 0 ? 1 : exitCode;
  }

  /** The default converter's message quotes {@code text}, which may hold a password. */
  @SuppressWarnings("UnusedException")
  private static URI parseUrl(String text) {
    try {
      return new URI(text);
    } catch (URISyntaxException exception) {
      throw new CommandLine.TypeConversionException(
          "not a URL: " + exception.getReason() + " at index " + exception.getIndex());
    }
  }

  private static String describeFailure(Throwable failure) {
    return switch (failure) {
      case NoSuchFileException missing -> "no such file or directory: " + missing.getFile();
      case AccessDeniedException denied -> "permission denied: " + denied.getFile();
      case FileAlreadyExistsException existing -> "a file already exists at " + existing.getFile();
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
