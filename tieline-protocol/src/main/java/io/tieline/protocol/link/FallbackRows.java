package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encoded rows of one partition's views, each with its version and proof. A site keeps them for the
 * readers that arrive while the owner is unreachable. Proof times are relative to the encoding, so
 * the bytes pass from node to node unchanged.
 */
public final class FallbackRows {
  /** The limit on the rows of one message, which keeps the work near 1 ms. */
  public static final int MAX_ROW_COUNT = 1_024;

  /** A lower bound on this loop's clock for the time at which the owner encoded the rows. */
  private final long encodingTimeNs;

  private final byte[] bytes;

  /** Built by the first search, which most instances never get. */
  private @Nullable Map<ActorAddress, byte[]> payloads;

  private FallbackRows(long encodingTimeNs, byte[] bytes) {
    this.encodingTimeNs = encodingTimeNs;
    this.bytes = bytes;
  }

  /**
   * Returns whether sites keep fallback rows of the type. A pinned view has live copies instead.
   */
  public static boolean coversType(ActorSchema schema) {
    return !schema.isSource() && !schema.pinned();
  }

  public static FallbackRows encodeRows(RowTable ownedTable, List<ActorAddress> views, long nowNs) {
    WireWriter output = new WireWriter();
    WireWriter payload = new WireWriter();
    RowDelta fields = new RowDelta();
    long[] row = new long[RowLayout.MAX_LENGTH];
    for (ActorAddress view : views) {
      int slot = ownedTable.acquire(view);
      if (ownedTable.getState(slot) == RowTable.State.PRESENT) {
        int length = ownedTable.readRow(slot, row);
        payload
            .reset()
            .writeLong(ownedTable.getHistoryId())
            .writeVarLong(ownedTable.getVersion(slot))
            .writeVarLong(length);
        fields.setFields(row, length);
        fields.writeFields(payload);
        LinkFormat.writeProof(
            payload, ownedTable.getProof(ownedTable.getProofGroup(slot)).shiftTime(-nowNs));
        MapCodec.writeAddress(output, view).writeBytes(payload.toByteArray());
      }
      ownedTable.release(slot);
    }
    return new FallbackRows(nowNs, output.toByteArray());
  }

  /** Reads the reply to a request that was sent at {@code requestTimeNs}. */
  public static FallbackRows read(WireReader input, long requestTimeNs) {
    return new FallbackRows(
        requestTimeNs - ClockDrift.getUpperBound(input.readVarLong()), input.readBytes());
  }

  public WireWriter write(WireWriter output, long nowNs) {
    return output.writeVarLong(getAgeNs(nowNs)).writeBytes(bytes);
  }

  public long getAgeNs(long nowNs) {
    return nowNs - encodingTimeNs;
  }

  /** Returns the row of {@code view} alone, or null. */
  public @Nullable FallbackRows findRow(ActorAddress view) {
    byte[] payload = getPayloads().get(view);
    return payload == null
        ? null
        : new FallbackRows(
            encodingTimeNs,
            MapCodec.writeAddress(new WireWriter(), view).writeBytes(payload).toByteArray());
  }

  /** Fills those copies of {@code table} that have never had a row. */
  void fillCopies(CopyTable table) {
    getPayloads()
        .forEach((view, payload) -> {
          Copy copy = table.findCopy(view);
          if (copy != null && copy.state == RowTable.State.PENDING) {
            fillCopy(copy, new WireReader(payload));
          }
        });
  }

  private void fillCopy(Copy copy, WireReader payload) {
    copy.table.setHistory(copy, payload.readLong());
    long version = payload.readVarLong();
    long[] row = new long[payload.readIndex(RowLayout.MAX_LENGTH + 1)];
    RowDelta fields = new RowDelta();
    fields.readFields(payload);
    fields.addToRow(row);
    Proof proof =
        LinkFormat.readProof(payload)
            .convertTimes(offsetNs -> encodingTimeNs + ClockDrift.getLowerBound(offsetNs));
    copy.table.rows.setRow(copy.slot, version, row, row.length);
    copy.table.joinSource(copy, new ProofSource(proof));
    // The earlier subscription stated no version, so its publisher could send a lower one.
    copy.table.routeSelector.addCopy(copy);
  }

  private Map<ActorAddress, byte[]> getPayloads() {
    if (payloads == null) {
      payloads = new LinkedHashMap<>();
      for (WireReader input = new WireReader(bytes); input.hasRemaining(); ) {
        payloads.put(MapCodec.readAddress(input), input.readBytes());
      }
    }
    return payloads;
  }
}
