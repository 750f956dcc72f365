import io.tieline.client.*;
import java.util.*;

/** Saves one reading per default writer, and closes one writer per interval after a byte on stdin. Arguments: URL, writer count, interval in ms. */
public class ClosingWriters {
  public static void main(String[] arguments) throws Exception {
    try (TielineClient client = TielineClient.connect(ClientOptions.forUrls(List.of(arguments[0])))) {
      List<EventWriter> writers = new ArrayList<>();
      for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
        EventWriter writer = client.openWriter(WriterOptions.forType("meter"));
        Event reading = Event.of("M" + index, System.currentTimeMillis()).withField("power_w", 0).withField("voltage_mv", 0);
        if (!writer.send(reading).join().isAcknowledged()) throw new IllegalStateException("M" + index + " was not saved");
        writers.add(writer);
      }
      System.out.println("ready");
      System.in.read();
      for (EventWriter writer : writers) {
        writer.close();
        Thread.sleep(Long.parseLong(arguments[2]));
      }
      System.out.println("closed");
      System.in.read();
    }
  }
}
