package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.protocol.link.FallbackCodec.Entry;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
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

  /** A lower bound on this loop's clock for the time at which the rows were encoded. */
  private final long encodingTimeNs;

  private final byte[] bytes;

  /** Built by the first search, which most instances never get. */
  private @Nullable Map<ActorAddress, Entry> entries;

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
    FallbackCodec codec = new FallbackCodec();
    long[] row = new long[RowLayout.MAX_LENGTH];
    for (ActorAddress view : views) {
      int slot = ownedTable.acquire(view);
      if (ownedTable.getState(slot) == RowTable.State.PRESENT) {
        codec.writeEntry(output, readEntry(ownedTable, view, slot, row, nowNs));
      }
      ownedTable.release(slot);
    }
    return new FallbackRows(nowNs, output.toByteArray());
  }

  /** Encodes a present copy, without extending its lifetime. */
  static FallbackRows encodeCopy(Copy copy, long nowNs) {
    WireWriter output = new WireWriter();
    long[] row = new long[RowLayout.MAX_LENGTH];
    new FallbackCodec()
        .writeEntry(output, readEntry(copy.table, copy.address, copy.slot, row, nowNs));
    return new FallbackRows(nowNs, output.toByteArray());
  }

  private static Entry readEntry(
      RowTable table, ActorAddress address, int slot, long[] rowBuffer, long nowNs) {
    int length = table.readRow(slot, rowBuffer);
    return new Entry(
        address,
        table.getRowHistoryId(slot),
        table.getVersion(slot),
        Arrays.copyOf(rowBuffer, length),
        table.getProof(table.getProofGroup(slot)).shiftTime(-nowNs));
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
    Entry entry = getEntries().get(view);
    if (entry == null) {
      return null;
    }
    WireWriter output = new WireWriter();
    new FallbackCodec().writeEntry(output, entry);
    return new FallbackRows(encodingTimeNs, output.toByteArray());
  }

  /** Fills those copies of {@code table} that have never had a row. */
  void fillCopies(CopyTable table) {
    getEntries()
        .forEach((view, entry) -> {
          Copy copy = table.findCopy(view);
          if (copy != null && copy.state == RowTable.State.PENDING) {
            fillCopy(copy, entry);
          }
        });
  }

  private void fillCopy(Copy copy, Entry entry) {
    copy.table.setHistory(copy, entry.historyId);
    Proof proof =
        entry.proof.convertTimes(offsetNs -> encodingTimeNs + ClockDrift.getLowerBound(offsetNs));
    copy.table.rows.setRow(copy.slot, entry.version, entry.row, entry.row.length);
    copy.table.joinSource(copy, new ProofSource(proof));
    // The earlier subscription stated no version, so its publisher could send a lower one.
    copy.table.routeSelector.addCopy(copy);
  }

  private Map<ActorAddress, Entry> getEntries() {
    if (entries == null) {
      entries = new LinkedHashMap<>();
      FallbackCodec codec = new FallbackCodec();
      for (WireReader input = new WireReader(bytes); input.hasRemaining(); ) {
        Entry entry = codec.readEntry(input);
        entries.put(entry.address, entry);
      }
    }
    return entries;
  }
}
