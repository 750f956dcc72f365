package io.tieline.engine.identity;

import static io.tieline.api.ActorSchema.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorSchema;
import io.tieline.api.Event;
import io.tieline.api.MutableRow;
import io.tieline.api.SourceType;
import io.tieline.engine.migration.LegacyBatch;
import io.tieline.engine.migration.LegacyReplay;
import io.tieline.engine.migration.LegacySources;
import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The events 1, 2 and 4 of a source are saved by an earlier disk format. */
final class FormerEventsTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long UPGRADE_MS = START_MS + 100_000;

  private record Reading(int number, boolean numbered) implements Event {
    @Override
    public long getGeneration() {
      return 0;
    }

    @Override
    public long getSequence() {
      return numbered ? number : getTimestampMs();
    }

    @Override
    public long getTimestampMs() {
      return START_MS + 2_000L * number;
    }

    @Override
    public long get(int field) {
      return number;
    }
  }

  private static final class UnusedType implements SourceType {
    @Override
    public ActorSchema getSchema() {
      throw new UnsupportedOperationException("new events need no schema");
    }

    @Override
    public void applyEvent(Event event, MutableRow row) {}

    @Override
    public void applyLateEvent(Event event, MutableRow row) {}
  }

  private SourceIdentities identities = new SourceIdentities();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void staySavedAcrossAMoveAndASnapshotAndThenBecomeALostRange(int formatVersion) {
    for (boolean numbered : List.of(false, true)) {
      WireWriter export = new WireWriter();
      saveEvents(formatVersion, numbered).exportSource(0, 9_000, export);
      LegacySources destination = createSources();
      destination.importSource(1, 500, 0, START_MS, new WireReader(export.toByteArray()));
      destination.expireEvents(UPGRADE_MS, 0);
      WireWriter snapshot = new WireWriter();
      destination.writeSnapshot(snapshot);
      LegacySources restored = new LegacySources(identities);
      restored.restoreSnapshot(new WireReader(snapshot.toByteArray()));
      Reading saved = new Reading(2, numbered);
      long sequence = numbered ? saved.getSequence() : NULL;

      restored.expireEvents(UPGRADE_MS + 1, UPGRADE_MS);
      assertThat(restored.judgeEvent(1, saved, 1, false)).isEqualTo(Verdict.DUPLICATE);
      assertThat(restored.judgeEvent(1, new Reading(3, numbered), 1, false)).isEqualTo(Verdict.NEW);

      restored.expireEvents(UPGRADE_MS + 2, UPGRADE_MS + 1);
      restored.writeSnapshot(snapshot.reset());
      assertThat(snapshot.getLength()).isEqualTo(1);
      long[] marks = new long[Marks.LENGTH];
      identities.copyMarks(1, marks, 0);
      assertThat(Marks.isAboveMarks(marks, 0, 0, sequence, saved.getTimestampMs())).isFalse();
      assertThat(identities.isInLostRange(1, 0, sequence, saved.getTimestampMs())).isTrue();
      assertThat(identities.isInLostRange(1, 0, sequence, UPGRADE_MS)).isFalse();
    }
  }

  private LegacySources createSources() {
    identities = new SourceIdentities();
    identities.setCapacity(2);
    return new LegacySources(identities);
  }

  private LegacySources saveEvents(int formatVersion, boolean numbered) {
    LegacySources sources = createSources();
    for (int number : List.of(1, 2, 4)) {
      Reading reading = new Reading(number, numbered);
      LegacyBatch batch =
          new LegacyBatch(
              formatVersion,
              2_000L * number,
              reading.getTimestampMs(),
              false,
              new UnusedType(),
              new EventBatchReader());
      assertThat(
              new LegacyReplay(sources, batch, 1, 1)
                  .replayEvent(0, reading, numbered, field -> 0, true))
          .isEqualTo(Verdict.NEW);
    }
    return sources;
  }
}
