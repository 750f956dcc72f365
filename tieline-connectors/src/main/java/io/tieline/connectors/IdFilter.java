package io.tieline.connectors;

import java.util.Base64;
import java.util.BitSet;

/** A set of source ids of a fixed size, with false positives. Thread-safe. */
final class IdFilter {
  private static final int BIT_COUNT = 4_093;

  private final BitSet bits;

  IdFilter() {
    this(new BitSet());
  }

  private IdFilter(BitSet bits) {
    this.bits = bits;
  }

  /** Parses what {@link #toString} returned. */
  static IdFilter parse(String text) {
    return new IdFilter(BitSet.valueOf(Base64.getDecoder().decode(text)));
  }

  synchronized void addId(String id) {
    bits.set(Math.floorMod(id.hashCode(), BIT_COUNT));
  }

  synchronized boolean mayContain(String id) {
    return bits.get(Math.floorMod(id.hashCode(), BIT_COUNT));
  }

  synchronized boolean isEmpty() {
    return bits.isEmpty();
  }

  IdFilter createUnion(IdFilter other) {
    BitSet union = copyBits();
    union.or(other.copyBits());
    return new IdFilter(union);
  }

  private synchronized BitSet copyBits() {
    return (BitSet) bits.clone();
  }

  @Override
  public synchronized String toString() {
    return Base64.getEncoder().encodeToString(bits.toByteArray());
  }
}
