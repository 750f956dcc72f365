package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Codes a sequence of fallback rows, each as its differences from the previous one. */
final class FallbackCodec {
  /** A view's row in {@link RowLayout}, with a proof whose times are relative to the encoding. */
  static final class Entry {
    final ActorAddress address;
    final long historyId;
    final long version;
    final long[] row;
    final Proof proof;

    Entry(ActorAddress address, long historyId, long version, long[] row, Proof proof) {
      this.address = address;
      this.historyId = historyId;
      this.version = version;
      this.row = row;
      this.proof = proof;
    }
  }

  private final RowDelta delta = new RowDelta();
  private final Map<Proof, Integer> writtenProofIndexes = new HashMap<>();
  private final List<Proof> readProofs = new ArrayList<>();
  private Entry previous = new Entry(new ActorAddress("", ""), 0, 0, new long[0], Proof.NONE);
  private byte[] previousId = {};

  void writeEntry(WireWriter output, Entry entry) {
    boolean hasHeader =
        !entry.address.type().equals(previous.address.type())
            || entry.historyId != previous.historyId
            || entry.row.length != previous.row.length;
    byte[] id = entry.address.id().getBytes(StandardCharsets.UTF_8);
    int sharedLength = Math.max(0, Arrays.mismatch(previousId, id));
    output.writeVarLong(2L * sharedLength + (hasHeader ? 1 : 0));
    output.writeBytes(Arrays.copyOfRange(id, sharedLength, id.length));
    if (hasHeader) {
      output
          .writeString(entry.address.type())
          .writeLong(entry.historyId)
          .writeVarLong(entry.row.length);
    }

    delta.count = 0;
    for (int index = 0; index < entry.row.length; index++) {
      delta.addDifference(index, entry.row[index] - (hasHeader ? 0 : previous.row[index]));
    }
    delta.writeFields(output.writeSignedVarLong(entry.version - previous.version));

    Integer proofIndex = writtenProofIndexes.putIfAbsent(entry.proof, writtenProofIndexes.size());
    if (proofIndex == null) {
      LinkFormat.writeProof(output.writeVarLong(writtenProofIndexes.size() - 1), entry.proof);
    } else {
      output.writeVarLong(proofIndex);
    }
    previous = entry;
    previousId = id;
  }

  Entry readEntry(WireReader input) {
    int tag = input.readIndex(2L * previousId.length + 2);
    boolean hasHeader = tag % 2 == 1;
    byte[] suffix = input.readBytes();
    previousId = Arrays.copyOf(previousId, tag / 2 + suffix.length);
    System.arraycopy(suffix, 0, previousId, tag / 2, suffix.length);
    String type = hasHeader ? input.readString() : previous.address.type();
    long historyId = hasHeader ? input.readLong() : previous.historyId;
    long[] row =
        hasHeader ? new long[input.readIndex(RowLayout.MAX_LENGTH + 1)] : previous.row.clone();

    long version = previous.version + input.readSignedVarLong();
    delta.readFields(input);
    if (delta.getMinRowLength() > row.length) {
      throw new MalformedDataException(
          "fallback row of " + row.length + " values has " + delta.getMinRowLength());
    }
    delta.addToRow(row);

    int proofIndex = input.readIndex(readProofs.size() + 1);
    if (proofIndex == readProofs.size()) {
      readProofs.add(LinkFormat.readProof(input));
    }
    previous =
        new Entry(
            new ActorAddress(type, new String(previousId, StandardCharsets.UTF_8)),
            historyId,
            version,
            row,
            readProofs.get(proofIndex));
    return previous;
  }
}
