package io.tieline.engine.query;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * An actor that a query has selected.
 *
 * @param parent the address of a source's view; empty for a view
 * @param lostFeed of the actor's feeds, the one that has been lost the longest; otherwise empty
 * @param values by the index of the query's column
 */
public record Match(
    Rank rank,
    String type,
    int partitionId,
    long sinceUnixMs,
    String parent,
    String lostFeed,
    List<Long> values) {
  /** The sort key: the highest severity first, then the shortest id, so M2 precedes M10. */
  public record Rank(long severity, String id) implements Comparable<Rank> {
    /** Precedes the rank of every actor. */
    public static final Rank START = new Rank(Long.MAX_VALUE, "");

    @Override
    public int compareTo(Rank other) {
      return compareTo(other.severity, other.id);
    }

    int compareTo(long otherSeverity, CharSequence otherId) {
      if (severity != otherSeverity) {
        return Long.compare(otherSeverity, severity);
      }
      return id.length() == otherId.length()
          ? CharSequence.compare(id, otherId)
          : id.length() - otherId.length();
    }

    WireWriter write(WireWriter output) {
      return output.writeSignedVarLong(severity).writeString(id);
    }

    static Rank read(WireReader input) {
      return new Rank(input.readSignedVarLong(), input.readString());
    }
  }

  public String formatAddress() {
    return type + "/" + rank.id();
  }

  void write(WireWriter output) {
    rank.write(output).writeString(type).writeVarLong(partitionId).writeSignedVarLong(sinceUnixMs);
    output.writeString(parent).writeString(lostFeed);
    output.writeList(values, WireWriter::writeSignedVarLong);
  }

  static Match read(WireReader input) {
    return new Match(
        Rank.read(input),
        input.readString(),
        input.readVarInt(),
        input.readSignedVarLong(),
        input.readString(),
        input.readString(),
        input.readList(WireReader::readSignedVarLong));
  }
}
