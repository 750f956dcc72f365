package io.tieline.cli.view;

import io.tieline.api.ActorAddress;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** Prints the samples of one field of a view. */
@Command(
    name = "history",
    description =
        "List the minimum, mean and maximum of a view's field per interval; by default for the last hour.")
public final class SamplesCommand implements Callable<Integer> {
  private static final List<String> COLUMNS = List.of("unix_ms", "min", "mean", "max", "status");

  @Spec private CommandSpec command;

  @Parameters(paramLabel = "VIEW", description = "type/id, such as region/R1.")
  private String view;

  @Option(names = "--field", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  private String field = "power_w";

  @Option(
      names = "--step-ms",
      paramLabel = "N",
      description = "The length of a sample. Default: by the length of the range.")
  private @Nullable Long stepMs;

  @Option(names = "--csv", description = "Print CSV. A stale interval has empty values.")
  private boolean csv;

  @Mixin private TimeRangeOptions range;
  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode series =
        JsonClient.fetchJson(
            connection,
            "/v1/history/"
                + JsonClient.encodeAddress(ActorAddress.parse(view))
                + "?field="
                + JsonClient.encodeSegment(field)
                + (stepMs == null ? "" : "&step_ms=" + stepMs)
                + range.formatParameters());
    List<JsonNode> samples = series.path("samples").valueStream().toList();
    if (csv) {
      command.commandLine().getErr().append(range.describeOmissions(series)).flush();
      output.printResult(series, formatCsv(samples));
    } else {
      String summary =
          samples.size()
              + " samples of "
              + field
              + ", "
              + series.path("step_ms").asLong() / 1000
              + " s each.";
      output.printResult(
          series,
          (samples.isEmpty() ? "" : formatTable(samples))
              + range.describeOmissions(series)
              + summary);
    }
    return 0;
  }

  private static String formatCsv(List<JsonNode> samples) {
    StringBuilder text = new StringBuilder(String.join(",", COLUMNS));
    for (JsonNode sample : samples) {
      text.append('\n')
          .append(
              COLUMNS.stream()
                  .map(sample::path)
                  .map(cell -> cell.isNull() ? "" : cell.asString())
                  .collect(Collectors.joining(",")));
    }
    return text.toString();
  }

  private static String formatTable(List<JsonNode> samples) {
    TextTable table = new TextTable();
    table.appendColumn(
        "start",
        samples.stream()
            .map(sample -> TimeConverter.formatTime(sample.path("unix_ms").asLong()))
            .toList());
    for (String name : COLUMNS.subList(1, COLUMNS.size())) {
      table.appendColumn(
          name, samples.stream().map(sample -> TextTable.formatCell(sample.path(name))).toList());
    }
    return table.formatLines();
  }
}
