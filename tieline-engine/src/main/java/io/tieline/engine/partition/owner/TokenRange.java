package io.tieline.engine.partition.owner;

import io.tieline.protocol.link.ClockDrift;
import io.tieline.protocol.link.Proof;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The feed tokens of one owner, from {@code firstToken} to {@code lastToken}. Tokens advance with
 * that owner's monotonic clock, which had reached {@code referenceToken} at or after {@code
 * referenceNs} on this node's clock.
 */
public record TokenRange(long firstToken, long lastToken, long referenceToken, long referenceNs) {
  /** Reads the reply to a request that was sent at {@code requestNs}. */
  public static TokenRange read(WireReader input, long requestNs) {
    return new TokenRange(input.readLong(), input.readLong(), input.readLong(), requestNs);
  }

  /** Includes the tokens that the owner may issue within {@code durationNs}. */
  public TokenRange extendBy(long durationNs) {
    return new TokenRange(firstToken, lastToken + durationNs, referenceToken, referenceNs);
  }

  /** Writes a range of this node, with its clock at {@code nowNs}. */
  public WireWriter write(WireWriter output, long nowNs) {
    return output
        .writeLong(firstToken)
        .writeLong(lastToken)
        .writeLong(referenceToken + (nowNs - referenceNs));
  }

  /**
   * Returns a lower bound on when {@code token} was issued, or {@link Proof#NO_TIME} if it is not
   * in the range.
   */
  long findIssueTimeNs(long token) {
    return Long.compareUnsigned(token - firstToken, lastToken - firstToken) <= 0
        ? referenceNs - ClockDrift.getUpperBound(referenceToken - token)
        : Proof.NO_TIME;
  }
}
