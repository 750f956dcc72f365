package io.tieline.cli.view;

import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import io.tieline.engine.timeline.TimelineService;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The reports that are computed from the event log. */
@Command(
    name = "report",
    description = "Compute a report from the event log.",
    subcommands = ReportCommand.Reliability.class)
public final class ReportCommand {
  /** Prints the indices of IEEE 1366. */
  @Command(
      name = "reliability",
      description =
          "Print SAIDI, SAIFI, CAIDI and MAIFI for the interruptions that start in a time range.")
  static final class Reliability implements Callable<Integer> {
    @Parameters(
        paramLabel = "VIEW",
        arity = "0..1",
        description = "Only the meters below this view. Default: all.")
    private String view = "";

    @Option(
        names = "--sustained-after-ms",
        paramLabel = "N",
        description = "A longer interruption is sustained. Default: 5 minutes, as in IEEE 1366.")
    private @Nullable Long sustainedAfterMs;

    @Mixin private TimeRangeOptions range;
    @Mixin private ConnectionOptions connection;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      JsonNode report =
          JsonClient.fetchJson(
              connection,
              "/v1/reports/reliability?view="
                  + JsonClient.encodeSegment(view)
                  + range.formatParameters()
                  + (sustainedAfterMs == null ? "" : "&sustained_after_ms=" + sustainedAfterMs),
              Duration.ofMillis(TimelineService.REPORT_TIMEOUT_MS).plusSeconds(10));
      String text =
          """
          Range    %s to %s
          SAIDI    %s minutes per meter
          SAIFI    %s sustained interruptions per meter
          CAIDI    %s minutes per sustained interruption
          MAIFI    %s momentary interruptions per meter
          Unknown  %s meter-minutes, which count neither as outage nor as supply
          %s%s meters had %s sustained, %s momentary and %s unclassified interruptions.\
          """;
      output.printResult(
          report,
          text.formatted(
              TimeConverter.formatTime(report.path("from_unix_ms").asLong()),
              TimeConverter.formatTime(report.path("to_unix_ms").asLong()),
              formatIndex(report.path("saidi_minutes")),
              formatIndex(report.path("saifi")),
              formatIndex(report.path("caidi_minutes")),
              formatIndex(report.path("maifi")),
              formatIndex(report.path("unknown_meter_minutes")),
              range.describeOmissions(report),
              report.path("meter_count"),
              report.path("sustained_count"),
              report.path("momentary_count"),
              report.path("unclassified_count")));
      return 0;
    }

    private static String formatIndex(JsonNode value) {
      return value.isNull() ? "-" : String.format(Locale.ROOT, "%.4f", value.asDouble());
    }
  }
}
