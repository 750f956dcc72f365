import io.tieline.client.ClientOptions;
import io.tieline.client.Event;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.client.transport.Credentials;

/** Arguments: the URL, the CA file, the token. Sends a reading of M0 for each input line. */
void main(String[] arguments) throws Exception {
  TielineClient client =
      TielineClient.connect(
          ClientOptions.forUrls(List.of(arguments[0]))
              .withCredentials(Credentials.forClient(Path.of(arguments[1]), arguments[2])));
  EventWriter writer = client.openWriter(WriterOptions.forType("meter").withFeed("gateway-1"));
  for (long sequence = 1; IO.readln() != null; sequence++) {
    try {
      Event reading =
          Event.of("M0", System.currentTimeMillis()).withSequence(sequence).withField("power_w", 1);
      IO.println("RESULT " + writer.send(reading).get(20, TimeUnit.SECONDS));
    } catch (Exception exception) {
      IO.println("RESULT " + exception);
    }
  }
}
