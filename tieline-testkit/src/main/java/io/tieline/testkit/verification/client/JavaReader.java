package io.tieline.testkit.verification.client;

import io.tieline.api.ActorAddress;
import io.tieline.client.Subscription;
import io.tieline.client.TielineClient;
import io.tieline.client.View;
import io.tieline.protocol.link.Freshness;
import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.History.Reader;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.Value;
import java.util.ArrayList;
import java.util.List;

/** Reads subscriptions of the Java client at every update, and whenever it is asked to. */
final class JavaReader {
  private final Recorder recorder;
  private final List<Copy> copies;
  private final List<Subscription> subscriptions = new ArrayList<>();

  JavaReader(Recorder recorder, String site, TielineClient client) {
    this.recorder = recorder;
    copies = recorder.addReader(new Reader(Reader.JAVA_PREFIX + site, site, "", false));
    for (Copy copy : copies) {
      int index = subscriptions.size();
      subscriptions.add(
          client.subscribe(ActorAddress.parse(copy.view()), updated -> readView(index, updated)));
    }
  }

  void readViews() {
    for (int index = 0; index < subscriptions.size(); index++) {
      readView(index, subscriptions.get(index));
    }
  }

  private synchronized void readView(int index, Subscription subscription) {
    int startMs = recorder.readClockMs();
    View view = subscription.getView();
    if (view == null) {
      recorder.recordRead(copies.get(index), Read.createUnavailable(startMs, startMs));
      return;
    }
    Freshness freshness = view.getFreshness();
    Value value =
        Value.read(recorder.getWorkload().getViews().get(index), view.getVersion(), view::getField);
    recorder.recordRead(
        copies.get(index),
        new Read(
            startMs,
            recorder.readClockMs(),
            freshness.status(),
            convertAgeMs(freshness.ageMs()),
            value,
            convertAgeMs(freshness.feedAgeMs()),
            freshness.estimatedAgeMs() != Freshness.UNKNOWN,
            freshness.reason(),
            freshness.degradedReason()));
  }

  private static int convertAgeMs(long ageMs) {
    return ageMs == Freshness.UNKNOWN ? Read.NO_PROOF : (int) ageMs;
  }
}
