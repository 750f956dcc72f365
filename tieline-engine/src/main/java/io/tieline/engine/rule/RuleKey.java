package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Comparator;

/** Identifies one {@link RuleState}, as a receiver does: by a command's rule and view. */
record RuleKey(String name, ActorAddress view) implements Comparable<RuleKey> {
  private static final Comparator<RuleKey> ORDER =
      Comparator.comparing(RuleKey::name)
          .thenComparing(key -> key.view.type())
          .thenComparing(key -> key.view.id());

  @Override
  public int compareTo(RuleKey other) {
    return ORDER.compare(this, other);
  }

  WireWriter write(WireWriter output) {
    MapCodec.writeAddress(output.writeString(name), view);
    return output;
  }

  static RuleKey read(WireReader input) {
    return new RuleKey(input.readString(), MapCodec.readAddress(input));
  }
}
