package io.tieline.engine.partition.explain;

import io.tieline.protocol.link.ViewStatus;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * One finding, with the findings that cause it.
 *
 * @param subject a view's address; for {@link Kind#FEED}, the feed's name. An owner gives a {@link
 *     Kind#LINK} the address of a partial, which {@link Explainer} replaces by that of a member
 * @param partitionId the partition that the subject belongs to; -1 if unknown
 * @param ageMs the proven age of the subject; -1 without a proof
 * @param message a sentence for an operator; it can contain ids and names that users chose
 */
public record Explanation(
    Kind kind,
    String subject,
    int partitionId,
    ViewStatus status,
    long ageMs,
    String message,
    List<Explanation> causes) {
  private static final int MAX_DEPTH = 64;

  /** What a finding is about. Ordinals are sent on the wire. */
  public enum Kind {
    /** A view or a source, as its owner sees it. */
    VIEW,
    /** Inputs in another partition, as the owner of the view that links them sees them. */
    LINK,
    /** A feed that is cut off or behind. */
    FEED,
    /** Sources of the subject that are silent. */
    SILENCE,
    /** The subject's owner did not answer, or cannot prove that it is the owner. */
    OWNER,
    /** No site has the subject. */
    NOT_FOUND
  }

  /** Creates a stale finding without an age or causes. */
  public static Explanation createFailure(
      Kind kind, String subject, int partitionId, String message) {
    return new Explanation(kind, subject, partitionId, ViewStatus.STALE, -1, message, List.of());
  }

  public Explanation withCauses(List<Explanation> newCauses) {
    return new Explanation(kind, subject, partitionId, status, ageMs, message, newCauses);
  }

  Explanation withSubject(String newSubject) {
    return new Explanation(kind, newSubject, partitionId, status, ageMs, message, causes);
  }

  public WireWriter write(WireWriter output) {
    output.writeVarLong(kind.ordinal()).writeString(subject).writeVarLong(partitionId + 1);
    output.writeVarLong(status.ordinal()).writeSignedVarLong(ageMs).writeString(message);
    return output.writeList(causes, (writer, cause) -> cause.write(writer));
  }

  static Explanation read(WireReader input, int depth) {
    if (depth > MAX_DEPTH) {
      throw new MalformedDataException("explanation is deeper than " + MAX_DEPTH + " levels");
    }
    return new Explanation(
        input.readEnum(Kind.values()),
        input.readString(),
        input.readVarInt() - 1,
        input.readEnum(ViewStatus.values()),
        input.readSignedVarLong(),
        input.readString(),
        input.readList(reader -> read(reader, depth + 1)));
  }
}
