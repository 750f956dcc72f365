package io.tieline.engine.rule.book;

import io.tieline.runtime.wire.WireReader;

/** A {@link Hold} as its owner logged it. Only a new owner or a snapshot needs it decoded. */
public final class LoggedHold {
  private final byte[] encoding;
  private final long baseMs;

  /** {@code encoding} is from {@link Hold#write} with {@code baseMs}. */
  LoggedHold(byte[] encoding, long baseMs) {
    this.encoding = encoding;
    this.baseMs = baseMs;
  }

  /** Reads what {@link Hold#write} has written. */
  static LoggedHold read(WireReader input, long baseMs) {
    WireReader start = input.createDuplicate();
    Hold.read(input, baseMs);
    return new LoggedHold(start.readRaw(start.getRemaining() - input.getRemaining()), baseMs);
  }

  /** Returns a paused hold, which an owner can change. */
  public Hold decodeHold() {
    return Hold.read(new WireReader(encoding), baseMs);
  }
}
