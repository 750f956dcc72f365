import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.client.ClientOptions;
import io.tieline.client.Event;
import io.tieline.client.EventWriter;
import io.tieline.client.Subscription;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The Java client's part of test_node.py. Arguments: URL CASE [PARAMETER...]. Prints one result.
 */
final class ClientCases {
  private static final WriterOptions METERS = WriterOptions.forType("meter");

  public static void main(String[] arguments) {
    try {
      TielineClient client = TielineClient.connect(ClientOptions.forUrls(List.of(arguments[0])));
      int[] numbers =
          IntStream.range(2, arguments.length)
              .map(index -> Integer.parseInt(arguments[index]))
              .toArray();
      System.out.println(
          switch (arguments[1]) {
            case "oversized-ids" -> sendOversizedIds(client, numbers[0], numbers[1]);
            case "source-numbers" -> writeAboveCacheLimit(client);
            case "many-links" -> killNodeUnderLinks(client, numbers[0], numbers[1]);
            case "idle-connections" ->
                writeBesideIdleConnections(client, URI.create(arguments[0]), numbers[0]);
            default -> throw new IllegalArgumentException("unknown case " + arguments[1]);
          });
    } catch (Exception exception) {
      System.out.println(exception);
    }
    Runtime.getRuntime().halt(0);
  }

  private static Object sendValidEvent(EventWriter writer) throws Exception {
    return writer
        .send(Event.of("M0", System.currentTimeMillis()).withField("power_w", 1))
        .get(15, TimeUnit.SECONDS);
  }

  private static Object sendOversizedIds(TielineClient client, int count, int length)
      throws Exception {
    EventWriter writer = client.openWriter(METERS);
    List<Event> events =
        IntStream.range(0, count)
            .mapToObj(index ->
                Event.of((10_000 + index) + "x".repeat(length - 5), 1).withField("power_w", 1))
            .toList();
    for (Event event : events) {
      writer.send(event);
    }
    writer.flush(Duration.ofSeconds(8));
    return sendValidEvent(writer);
  }

  /**
   * Writes 1 W to M1 and 2 W to M2, with the numbers of a writer that opened after 4M other ids.
   */
  private static Object writeAboveCacheLimit(TielineClient client) throws Exception {
    EventWriter first = client.openWriter(METERS);
    for (String id : List.of("M2", "M1")) {
      first.send(Event.of(id, 0).withSequence(0).withField("power_w", 0));
    }
    first.flush(Duration.ofSeconds(15));
    for (int index = 3; index < 4_010_000; index++) {
      first.send(Event.of("M" + index, 1).withField("power_w", 1));
    }
    first.flush(Duration.ofSeconds(100));
    EventWriter second = client.openWriter(METERS);
    int[] meters = second.registerSources(List.of("M1", "M2"));
    for (int index = 0; index < meters.length; index++) {
      first.write(
          meters[index],
          0,
          1,
          1,
          new long[] {index + 1, ActorSchema.NULL, ActorSchema.NULL},
          index);
    }
    return sendValidEvent(first);
  }

  private static Object killNodeUnderLinks(TielineClient client, int linkCount, int processId)
      throws Exception {
    List<Subscription> links =
        IntStream.range(0, linkCount)
            .mapToObj(index -> client.subscribe(ActorAddress.parse("meter/M" + index), link -> {}))
            .toList();
    if (waitForLinks(links) > 0) {
      throw new IllegalStateException("some links were stale before the fault");
    }
    ProcessHandle.of(processId).orElseThrow().destroyForcibly();
    Thread.sleep(2_000); // Proofs from before the fault expire.
    return waitForLinks(links) + " stale links without an error";
  }

  /** Waits up to 40 s for every link to be served, and returns how many are not. */
  private static long waitForLinks(List<Subscription> links) throws InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(40);
    while (true) {
      long staleCount =
          links.stream()
              .map(Subscription::getView)
              .filter(view -> view == null || view.getStatus().name().equals("STALE"))
              .count();
      if (staleCount == 0 || System.nanoTime() > deadlineNs) {
        return staleCount;
      }
      Thread.sleep(200);
    }
  }

  /** Writes enough events for the node to open new log and snapshot files. */
  private static Object writeBesideIdleConnections(
      TielineClient client, URI url, int connectionCount) throws Exception {
    EventWriter writer = client.openWriter(METERS);
    int[] meters =
        writer.registerSources(IntStream.range(10, 2000).mapToObj(index -> "M" + index).toList());
    writeRounds(writer, meters, 1);
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < connectionCount) {
        sockets.add(new Socket());
        sockets.getLast().connect(new InetSocketAddress(url.getHost(), url.getPort()), 3_000);
      }
    } catch (IOException exception) {
      System.out.println("connection " + sockets.size() + " was refused: " + exception);
    }
    return Executors.newSingleThreadExecutor()
        .submit(() -> writeRounds(writer, meters, 20_000))
        .get(90, TimeUnit.SECONDS);
  }

  private static Object writeRounds(EventWriter writer, int[] meters, int roundCount)
      throws Exception {
    for (int round = 0; round < roundCount; round++) {
      for (int meter : meters) {
        writer.write(meter, 0, round, round, new long[] {meter, 230_000, round}, 0);
      }
    }
    return sendValidEvent(writer);
  }
}
