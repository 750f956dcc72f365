package io.tieline.engine.identity;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/** Encodes the {@link Verdict} codes of a batch as runs: each a code, and its length minus 1. */
public final class VerdictCodec {
  private VerdictCodec() {}

  public static void writeVerdicts(WireWriter output, byte[] codes, int count) {
    for (int start = 0, end = 0; start < count; start = end) {
      int mismatch = Arrays.mismatch(codes, start, count - 1, codes, start + 1, count);
      end = mismatch < 0 ? count : start + mismatch + 1;
      output.writeByte(codes[start]).writeVarLong(end - start - 1);
    }
  }

  public static void readVerdicts(WireReader input, byte[] codes, int count) {
    for (int start = 0, end = 0; start < count; start = end) {
      byte code = input.readEnum(Verdict.VALUES).getCode();
      end = start + 1 + input.readIndex(count - start);
      Arrays.fill(codes, start, end, code);
    }
  }
}
