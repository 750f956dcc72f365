package io.tieline.engine.rule.book;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/** The answer to a {@link ScanRequest}, to which the answers of further partitions are added. */
public record ScanReply(
    ProvenValue proven, ShedLoad shedLoad, FrozenValues frozen, ShedBaseline.Builder baseline) {
  public ScanReply() {
    this(new ProvenValue(), new ShedLoad(), new FrozenValues(), new ShedBaseline.Builder());
  }

  public WireWriter write(WireWriter output) {
    proven.write(output);
    shedLoad.write(output);
    frozen.write(output);
    baseline.build().write(output);
    return output;
  }

  public ScanReply addReply(WireReader input) {
    proven.addReply(input);
    shedLoad.addReply(input);
    frozen.addReply(input);
    baseline.addBaseline(ShedBaseline.read(input));
    return this;
  }
}
