package io.tieline.engine.rule.book;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Identifies one {@link RuleState}, as a receiver does: by a command's rule and view. */
public record RuleKey(String name, ActorAddress view) implements Comparable<RuleKey> {

  @Override
  public int compareTo(RuleKey other) {
    int order = name.compareTo(other.name);
    order = order == 0 ? view.type().compareTo(other.view.type()) : order;
    return order == 0 ? view.id().compareTo(other.view.id()) : order;
  }

  public WireWriter write(WireWriter output) {
    MapCodec.writeAddress(output.writeString(name), view);
    return output;
  }

  public static WireWriter writeOptionalView(WireWriter output, @Nullable ActorAddress view) {
    output.writeBoolean(view != null);
    if (view != null) {
      MapCodec.writeAddress(output, view);
    }
    return output;
  }

  public static @Nullable ActorAddress readOptionalView(WireReader input) {
    return input.readBoolean() ? MapCodec.readAddress(input) : null;
  }

  public static RuleKey read(WireReader input) {
    return new RuleKey(input.readString(), MapCodec.readAddress(input));
  }
}
