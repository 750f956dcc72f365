package io.tieline.testkit.load;
import io.tieline.grid.topology.*;
import io.tieline.protocol.ingest.*;
import io.tieline.protocol.wire.*;
import java.util.*;
/** Arguments: columns|rows BATCH_SIZE. Rows code generation, sequence, timestamp and voltage against the previous row. */
public final class FormatBenchmark {
  static final int METER_COUNT = 83_333, READING_COUNT = 409_600;
  static final EventBatchReader reader = new EventBatchReader();
  static final EventColumns decoded = new EventColumns();
  static final WireWriter output = new WireWriter(1 << 20);
  static final byte[] log = new byte[1 << 20];
  static boolean rows;
  static int putVarint(byte[] bytes, int offset, long value) {
    while ((value & ~0x7FL) != 0) { bytes[offset++] = (byte) (value | 0x80); value >>>= 7; }
    bytes[offset] = (byte) value; return offset + 1;
  }
  static long encodeZigzag(long value) { return value << 1 ^ value >> 63; }
  static long decodeZigzag(long value) { return value >>> 1 ^ -(value & 1); }
  static int encodeBatch(EventColumns e) {
    if (!rows) { EventBatchCodec.encode(e, output.reset()); return output.getLength(); }
    byte[] b = output.getArray(); int o = putVarint(b, 0, e.getCount());
    long[] h = e.getHandles(), g = e.getGenerations(), s = e.getSequences(), t = e.getTimestampsMs(), p = e.getField(0), v = e.getField(1), w = e.getField(2);
    long pg = 0, ps = 0, pt = 0, pv = 0;
    for (int i = 0; i < e.getCount(); i++) {
      o = putVarint(b, o, h[i]); o = putVarint(b, o, encodeZigzag(g[i] - pg)); o = putVarint(b, o, encodeZigzag(s[i] - ps));
      o = putVarint(b, o, encodeZigzag(t[i] - pt)); o = putVarint(b, o, encodeZigzag(p[i])); o = putVarint(b, o, encodeZigzag(v[i] - pv)); o = putVarint(b, o, w[i]);
      pg = g[i]; ps = s[i]; pt = t[i]; pv = v[i];
    }
    return o;
  }
  static final class Cursor {
    final byte[] bytes; int offset;
    Cursor(byte[] bytes) { this.bytes = bytes; }
    long readVarint() {
      long b = bytes[offset++]; if (b >= 0) return b;
      long value = b & 0x7F;
      b = bytes[offset++]; if (b >= 0) return value | b << 7; value |= (b & 0x7F) << 7;
      b = bytes[offset++]; if (b >= 0) return value | b << 14; value |= (b & 0x7F) << 14;
      for (int shift = 21; ; shift += 7) { b = bytes[offset++]; value |= (b & 0x7F) << shift; if (b >= 0) return value; }
    }
  }
  static void decodeBatch(byte[] bytes) {
    if (!rows) { reader.openBatch(bytes, 0, bytes.length).decodeEvents(0, reader.getCount(), decoded); return; }
    Cursor c = new Cursor(bytes); int count = (int) c.readVarint(); EventColumns e = decoded.reset(0, 3, count);
    long[] h = e.getHandles(), g = e.getGenerations(), s = e.getSequences(), t = e.getTimestampsMs(), p = e.getField(0), v = e.getField(1), w = e.getField(2);
    long pg = 0, ps = 0, pt = 0, pv = 0;
    for (int i = 0; i < count; i++) {
      h[i] = c.readVarint(); g[i] = pg += decodeZigzag(c.readVarint()); s[i] = ps += decodeZigzag(c.readVarint()); t[i] = pt += decodeZigzag(c.readVarint());
      p[i] = decodeZigzag(c.readVarint()); v[i] = pv += decodeZigzag(c.readVarint()); w[i] = c.readVarint();
    }
  }
  static long logBatch(byte[] bytes) {
    if (rows) { decodeBatch(bytes); return encodeBatch(decoded); }
    reader.openBatch(bytes, 0, bytes.length).copyBatch(null, log, 0); return bytes.length;
  }
  static List<long[]> listColumns(EventColumns e) { return List.of(e.getHandles(), e.getGenerations(), e.getSequences(), e.getTimestampsMs(), e.getField(0), e.getField(1), e.getField(2)); }
  public static void main(String[] arguments) throws Exception {
    rows = arguments[0].equals("rows"); int size = Integer.parseInt(arguments[1]);
    SplittableRandom random = new SplittableRandom(1);
    MeterStates states = new MeterStates(TopologyGenerator.generate(GridShape.create(METER_COUNT, 1, 1).withRegionCount(1)).transformers(), random);
    List<Integer> handles = new ArrayList<>(); for (int i = 0; i < states.count; i++) handles.add(i); Collections.shuffle(handles, new Random(1));
    List<EventColumns> batches = new ArrayList<>(); batches.add(new EventColumns().reset(0, 3, 0));
    ReadingGenerator generator = new ReadingGenerator(states, new BitSet(), 1_799_398_000_000_000L, random, (meter, sequence, timestampMs, fields) -> {
      if (batches.getLast().getCount() == size) batches.add(new EventColumns().reset(0, 3, 0));
      batches.getLast().addEvent(handles.get(meter), 0, sequence, timestampMs, fields, 0);
    });
    for (int i = 0; i < READING_COUNT; i++) { generator.setTimestamp(1_799_398_000_000L + i * 2000L / METER_COUNT); generator.sendNextReading(); }
    List<byte[]> encoded = new ArrayList<>(); long byteCount = 0; double total = 0;
    for (EventColumns e : batches) {
      int length = encodeBatch(e); encoded.add(Arrays.copyOf(output.getArray(), length)); byteCount += length; total += e.getCount();
      decodeBatch(encoded.getLast());
      for (int c = 0; c < 7; c++) if (!Arrays.equals(listColumns(e).get(c), 0, e.getCount(), listColumns(decoded).get(c), 0, e.getCount())) throw new IllegalStateException("column " + c + " differs");
    }
    double[][] costs = new double[3][101]; long sum = 0;
    for (int pass = -100; pass < 101; pass++) {
      long t0 = System.nanoTime(); for (EventColumns e : batches) sum += encodeBatch(e);
      long t1 = System.nanoTime(); for (byte[] b : encoded) { decodeBatch(b); sum += decoded.getHandles()[0]; }
      long t2 = System.nanoTime(); for (byte[] b : encoded) sum += logBatch(b);
      long t3 = System.nanoTime();
      if (pass >= 0) { costs[0][pass] = (t1 - t0) / total; costs[1][pass] = (t2 - t1) / total; costs[2][pass] = (t3 - t2) / total; }
    }
    for (double[] c : costs) Arrays.sort(c);
    System.out.printf("%s %d: %.2f B, encode %.2f, decode %.2f, log %.2f ns (%d)%n", arguments[0], size, byteCount / total, costs[0][50], costs[1][50], costs[2][50], sum % 10);
  }
}
