import io.tieline.api.ActorSchema;
import io.tieline.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;

/** Writes backfill with default options until an input line arrives. Arguments: URL, meter count. */
final class BackfillWriter {
  public static void main(String[] arguments) throws Exception {
    int meterCount = Integer.parseInt(arguments[1]);
    TielineClient client = TielineClient.connect(ClientOptions.forUrls(List.of(arguments[0])));
    Map<String, Long> resultCounts = new ConcurrentHashMap<>();
    EventWriter writer =
        client.openWriter(
            WriterOptions.forType("meter")
                .withBackfill(true)
                .withListener((tag, result) -> resultCounts.merge(result.name(), 1L, Long::sum)));
    int[] meters =
        writer.registerSources(IntStream.range(0, meterCount).mapToObj(meter -> "M" + meter).toList());
    long[] fields = {1, ActorSchema.NULL, ActorSchema.NULL};
    long startMs = System.currentTimeMillis() - 5 * 86_400_000L;
    System.out.println("READY");
    long sequence = 0;
    for (; sequence < 200_000 && System.in.available() == 0; sequence++) {
      for (int meter : meters) {
        writer.write(meter, 0, sequence, startMs + 2_000 * sequence, fields, 0);
      }
    }
    boolean flushed = writer.flush(Duration.ofSeconds(60));
    System.out.println("RESULTS " + sequence * meterCount + " flushed=" + flushed + " " + resultCounts);
    System.exit(0);
  }
}
