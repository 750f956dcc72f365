package io.tieline.testkit.ingest;

import static io.tieline.testkit.ingest.ScriptedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverdueLookupTest {
  private final FeedFixture fixture = new FeedFixture();
  private final List<IngestReply> replies = new ArrayList<>();

  private void submitReading(int meter, long timeoutMs) {
    fixture
        .getNode()
        .getIngestRouter()
        .submit(
            new IngestRequest(
                0, fixture.createEvents(meter, meter + 1), "", false, null, timeoutMs * MS),
            replies::add);
  }

  @Test
  void aLookupInAnIsolatedSiteDoesNotDelayLocalLookups() {
    fixture.cluster.getNetwork().isolate("b");
    submitReading(12, 300);
    fixture.runForMs(400);
    assertThat(replies).hasSize(1);

    submitReading(0, 5_000);
    fixture.runForMs(300);
    assertThat(replies).hasSize(2);
  }
}
