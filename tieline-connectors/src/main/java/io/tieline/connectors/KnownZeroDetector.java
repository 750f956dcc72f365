package io.tieline.connectors;

import io.tieline.api.ActorSchema;
import io.tieline.api.Application;
import io.tieline.api.Event;
import io.tieline.api.MutableRow;
import io.tieline.api.SourceType;
import io.tieline.formats.EventReader;
import io.tieline.protocol.cluster.AcceptedSettings;
import io.tieline.protocol.cluster.ClusterSettings;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the application whether an event announces its source's silence, as a last gasp does. */
final class KnownZeroDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(KnownZeroDetector.class);

  private static final class ArrayRow implements MutableRow {
    private final long[] fields;

    ArrayRow(int fieldCount) {
      fields = new long[fieldCount];
    }

    @Override
    public long get(int field) {
      return fields[field];
    }

    @Override
    public void set(int field, long value) {
      fields[field] = value;
    }
  }

  private record EventAdapter(EventReader reader) implements Event {
    @Override
    public long getGeneration() {
      return reader.getGeneration() == ActorSchema.NULL ? 0 : reader.getGeneration();
    }

    @Override
    public long getSequence() {
      return reader.getSequence() == ActorSchema.NULL ? getTimestampMs() : reader.getSequence();
    }

    @Override
    public long getTimestampMs() {
      return reader.getTimestampMs();
    }

    @Override
    public long get(int field) {
      long[] fields = reader.getFields();
      return field < fields.length ? fields[field] : ActorSchema.NULL;
    }
  }

  private @Nullable SourceType type;

  KnownZeroDetector(ClusterSettings settings, ActorSchema schema) {
    try {
      Application application = Application.find(settings.application());
      type =
          (SourceType)
              application
                  .createTypes(AcceptedSettings.omitRefusedKeys(application, settings))
                  .get(settings.schemas().indexOf(schema));
    } catch (RuntimeException exception) {
      LOGGER.warn("a known zero in a backlog will stay held: {}", exception.getMessage());
    }
  }

  /** Returns false if the class path lacks the application, or its code throws for the event. */
  boolean isKnownZero(EventReader reader) {
    if (type == null) {
      return false;
    }
    try {
      ArrayRow row = new ArrayRow(type.getSchema().fields().size());
      type.initializeRow(row);
      type.applyEvent(new EventAdapter(reader), row);
      return type.isKnownZero(row);
    } catch (RuntimeException exception) {
      LOGGER.debug("the application cannot apply an event of {}", reader.getId(), exception);
      return false;
    }
  }
}
