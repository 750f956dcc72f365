package io.tieline.cli.ingest;

import io.tieline.api.ActorSchema;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.PositiveIntegerConverter;
import io.tieline.cli.ProgressBar;
import io.tieline.client.TielineClient;
import io.tieline.csv.CsvException;
import io.tieline.formats.EventFormat;
import io.tieline.formats.EventLayout;
import io.tieline.formats.EventMapping;
import io.tieline.formats.EventReader;
import io.tieline.formats.MalformedInputException;
import java.io.BufferedInputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * Streams a file to the owners of its sources. Exits with 0 only if every event is saved or a
 * duplicate.
 */
@Command(
    name = "ingest",
    description =
        "Save the events of a CSV, JSON or JSON Lines file of any size. Running it again is safe.")
public final class IngestCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL_EVENTS = 4096;

  @Spec private CommandSpec command;

  @Parameters(paramLabel = "FILE", description = "The file, or - for standard input.")
  private Path file;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv, json or json_lines. Default: JSON Lines if the first line is a JSON object, JSON for an array or a longer object, otherwise CSV.")
  private @Nullable EventFormat format;

  @Option(
      names = "--type",
      paramLabel = "TYPE",
      description = "The source type. Default: the application's only one.")
  private String type = "";

  @Option(
      names = "--mapping",
      paramLabel = "FILE",
      description =
          "A YAML file that names each field's location and unit in another system's records.")
  private @Nullable Path mapping;

  @Option(
      names = "--backfill",
      description = "Yield to current events when the cluster is overloaded.")
  private boolean backfill;

  @Option(
      names = "--timeout-seconds",
      converter = PositiveIntegerConverter.class,
      paramLabel = "N",
      description = "How long to retry an unreachable owner. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 30;

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean isStandardInput = file.toString().equals("-");
    try (FileInputStream source =
            isStandardInput
                ? new FileInputStream(FileDescriptor.in)
                : new FileInputStream(file.toFile());
        TielineClient client = JsonClient.connectClient(connection, "ingest");
        ProgressBar progress = new ProgressBar(command.commandLine().getErr())) {
      ActorSchema schema = client.getMap().getSettings().selectSourceType(type);
      InputStream input = new BufferedInputStream(source, 1 << 16);
      EventLayout layout =
          EventMapping.loadLayout(
              Objects.requireNonNull(schema.events()), mapping, EventMapping.Input.FILE);
      EventFormat inputFormat =
          format == null ? FormatSelector.selectFormat(input, layout.hasEnvelope()) : format;
      EventReader reader = inputFormat.openReader(input, layout);
      long size = !isStandardInput && Files.isRegularFile(file) ? Files.size(file) : 0;
      Upload upload =
          new Upload(
              client,
              schema,
              backfill,
              Duration.ofSeconds(timeoutSeconds),
              line -> progress.printLine(file + ":" + line));
      String inputError = null;
      try {
        for (long count = 1; reader.readEvent(); count++) {
          reader.rejectTruncatedEvent();
          upload.addEvent(reader);
          if (count % PROGRESS_INTERVAL_EVENTS == 0) {
            progress.showProgress(
                size == 0 ? 0 : source.getChannel().position(),
                size,
                String.format("%,d events", count));
          }
        }
      } catch (MalformedInputException exception) {
        inputError = exception.getMessage();
        progress.printLine(
            "error: " + file + ": " + inputError + "; the rest of the file was not read");
      }
      for (String name : reader.getIgnoredNames()) {
        progress.printLine(
            "warning: " + file + ": ignoring the column " + CsvException.quoteText(name));
      }
      for (String name : reader.listUnmatchedFields()) {
        progress.printLine(
            "warning: " + file + ": no record has a key that the mapping gives for " + name);
      }
      Upload.Result result = upload.finishUpload();
      progress.close();
      output.printResult(result, result.formatSummary());
      return inputError == null && result.rejectedCount() + result.retryCount() == 0 ? 0 : 1;
    } catch (MalformedInputException exception) {
      throw new IllegalArgumentException(file + ": " + exception.getMessage(), exception);
    }
  }
}
