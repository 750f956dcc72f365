package io.tieline.cli.view;

import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.PositiveIntegerConverter;
import io.tieline.protocol.event.EventQuery;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Prints a page of the event log, or follows it. */
@Command(
    name = "events",
    description = "List outages, overloads, lost feeds, decisions and operators' actions.")
public final class EventsCommand implements Callable<Integer> {
  private static final long WAIT_MS = 5_000;
  private static final long RETRY_DELAY_MS = 1_000;
  private static final String GAP_MESSAGE =
      "Gap: events may be missing here, because they have expired or were rolled back.\n";

  @Spec private CommandSpec command;

  @Parameters(
      paramLabel = "VIEW",
      arity = "0..1",
      description = "Only this actor and those below it, such as substation/S3.")
  private String viewParameter = "";

  @Option(names = "--view", paramLabel = "VIEW", description = "The same as the parameter.")
  private String view = "";

  @Option(
      names = "--type",
      split = ",",
      paramLabel = "TYPE",
      description = "Only these types, such as outage_start.")
  private List<String> types = new ArrayList<>();

  @Option(
      names = "--view-type",
      split = ",",
      paramLabel = "TYPE",
      description = "Only the events of these actor types, such as transformer.")
  private List<String> viewTypes = new ArrayList<>();

  @Option(names = "--newest-first", description = "List the newest events, backward.")
  private boolean newestFirst;

  @Option(
      names = "--limit",
      paramLabel = "N",
      converter = PositiveIntegerConverter.class,
      description = "The size of a page, at most 10000. Default: ${DEFAULT-VALUE}.")
  private int limit = 1_000;

  @Option(names = "--cursor", paramLabel = "CURSOR", description = "From the previous page.")
  private String cursor = "";

  @Option(
      names = "--follow",
      description =
          "Print each event as it is logged, from 10 s ago or from --from or --cursor. With --json, each is one line.")
  private boolean follow;

  @Option(
      names = "--seconds",
      converter = PositiveIntegerConverter.class,
      paramLabel = "N",
      description = "Stop following after this time. Default: run until interrupted.")
  private int seconds = Integer.MAX_VALUE;

  @Mixin private TimeRangeOptions range;
  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (follow && newestFirst) {
      throw new IllegalArgumentException("--follow and --newest-first exclude each other");
    }
    NodeSelector nodes = new NodeSelector(connection);
    if (follow) {
      followEvents(nodes);
    } else {
      printPage(nodes);
    }
    return 0;
  }

  /** Fills the page, because a node may return a short one. */
  private void printPage(NodeSelector nodes) throws IOException, InterruptedException {
    int pageSize = Math.min(limit, EventQuery.MAX_LIMIT);
    List<JsonNode> events = new ArrayList<>();
    boolean gap = false;
    ObjectNode page;
    do {
      page = (ObjectNode) fetchPage(nodes, pageSize - events.size(), 0);
      page.path("events").forEach(events::add);
      gap |= page.path("gap").asBoolean();
    } while (page.path("has_more").asBoolean() && events.size() < pageSize);
    page.put("gap", gap).putArray("events").addAll(events);
    String lines =
        events.stream().map(event -> formatEvent(event) + "\n").collect(Collectors.joining());
    output.printResult(
        page,
        (gap ? GAP_MESSAGE : "")
            + lines
            + range.describeOmissions(page)
            + events.size()
            + (events.size() == 1 ? " event." : " events.")
            + (page.path("has_more").asBoolean() ? " Next page: --cursor " + cursor : ""));
  }

  private void followEvents(NodeSelector nodes) throws IOException, InterruptedException {
    boolean hasDefaultStart = range.fromUnixMs == null && cursor.isEmpty();
    FollowerStart start = new FollowerStart(System.currentTimeMillis() - 2 * WAIT_MS);
    if (hasDefaultStart) {
      range.fromUnixMs = start.findFromUnixMs();
    }
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    PrintWriter errors = command.commandLine().getErr();
    String problem = "";
    for (boolean first = true;
        System.nanoTime() - deadlineNs < 0 && !command.commandLine().getOut().checkError();
        first = false) {
      String formerProblem = problem;
      try {
        JsonNode page =
            fetchPage(
                nodes,
                limit,
                first
                    ? 0
                    : Math.clamp(
                        TimeUnit.NANOSECONDS.toMillis(deadlineNs - System.nanoTime()), 0, WAIT_MS));
        errors.print(page.path("gap").asBoolean() ? GAP_MESSAGE : "");
        page.path("events")
            .valueStream()
            .filter(event -> !start.isEarlier(event))
            .forEach(event -> output.printResult(event, formatEvent(event)));
        problem = range.describeOmissions(page);
        if (hasDefaultStart) {
          start.addPage(page);
          range.fromUnixMs = start.findFromUnixMs();
        }
        nodes.startProbe(page, formatPath(1, 0));
      } catch (IOException exception) {
        if (first) {
          throw exception;
        }
        problem = "No node answers; retrying. " + exception.getMessage() + "\n";
        TimeUnit.MILLISECONDS.sleep(RETRY_DELAY_MS);
      }
      errors.print(
          problem.equals(formerProblem)
              ? ""
              : problem.isEmpty() ? "Every site answers again.\n" : problem);
      errors.flush();
    }
  }

  private JsonNode fetchPage(NodeSelector nodes, int pageSize, long waitMs)
      throws IOException, InterruptedException {
    JsonNode page = nodes.fetchPage(formatPath(pageSize, waitMs));
    cursor = page.path("next_cursor").asString();
    return page;
  }

  private String formatPath(int pageSize, long waitMs) {
    return String.format(
        "/v1/events?view=%s&type=%s&view_type=%s&order=%s&limit=%s&cursor=%s&wait_ms=%s%s",
        JsonClient.encodeSegment(view.isEmpty() ? viewParameter : view),
        JsonClient.encodeSegment(String.join(",", types)),
        JsonClient.encodeSegment(String.join(",", viewTypes)),
        newestFirst ? "newest_first" : "oldest_first",
        pageSize,
        JsonClient.encodeSegment(cursor),
        waitMs,
        range.formatParameters());
  }

  private static String formatEvent(JsonNode event) {
    String members =
        event
            .path("value")
            .propertyStream()
            .map(member -> member.getKey() + "=" + TextTable.formatCell(member.getValue()))
            .collect(Collectors.joining(" "));
    return String.format(
            "%s  %-15s  %-22s  %s",
            TimeConverter.formatTime(event.path("unix_ms").asLong()),
            TextTable.formatCell(event.path("type")),
            TextTable.formatCell(event.path("view")),
            members)
        .stripTrailing();
  }
}
