package io.tieline.core.partition.state;
import io.tieline.protocol.ingest.*;
import io.tieline.protocol.wire.*;
import java.nio.charset.StandardCharsets;
import java.util.*;
/** Arguments: handles|keys|bytes short|uuid. */
public final class IdBenchmark {
  static final int PARTITION_COUNT = 24, ID_COUNT = 83_333, BATCH_SIZE = 400;
  record Batch(SourceIds ids, byte[] columns, byte[] idBytes, ActorKey[] keys, int count) {}
  static final EventBatchReader reader = new EventBatchReader();
  static final long[] handles = new long[BATCH_SIZE];
  static long decodeHandles(Batch batch) {
    reader.openBatch(batch.columns, 0, batch.columns.length).decodeHandles(0, batch.count, handles);
    long sum = 0; for (int i = 0; i < batch.count; i++) sum += handles[i]; return sum;
  }
  static long findKeys(Batch batch) { long sum = 0; for (ActorKey key : batch.keys) sum += batch.ids.findHandle(key); return sum; }
  static long findBytes(Batch batch) {
    long sum = 0; byte[] bytes = batch.idBytes;
    for (int offset = 0; offset < bytes.length; offset += 1 + bytes[offset])
      sum += batch.ids.findHandle(new ActorKey(0, new String(bytes, offset + 1, bytes[offset], StandardCharsets.UTF_8)));
    return sum;
  }
  public static void main(String[] arguments) {
    Random random = new Random(1);
    String[][] names = new String[PARTITION_COUNT][ID_COUNT];
    SourceIds[] tables = new SourceIds[PARTITION_COUNT];
    List<List<Integer>> orders = new ArrayList<>();
    for (int p = 0; p < PARTITION_COUNT; p++) {
      tables[p] = new SourceIds(); List<Integer> order = new ArrayList<>();
      for (int i = 0; i < ID_COUNT; i++) {
        names[p][i] = arguments[1].equals("uuid") ? new UUID(random.nextLong(), random.nextLong()).toString() : "M" + (1 + p * ID_COUNT + i);
        byte[] bytes = names[p][i].getBytes(StandardCharsets.UTF_8);
        order.add(tables[p].addId(0, bytes, 0, bytes.length));
      }
      tables[p].trimToSize(); Collections.shuffle(order, random); orders.add(order);
    }
    List<Batch> batches = new ArrayList<>(); long idByteCount = 0, handleByteCount = 0;
    for (int start = 0; start < ID_COUNT; start += BATCH_SIZE) for (int p = 0; p < PARTITION_COUNT; p++) {
      int count = Math.min(BATCH_SIZE, ID_COUNT - start);
      EventColumns events = new EventColumns().reset(0, 0, 0); WireWriter ids = new WireWriter(), columns = new WireWriter();
      ActorKey[] keys = new ActorKey[arguments[0].equals("keys") ? count : 0];
      for (int i = 0; i < count; i++) {
        int handle = orders.get(p).get(start + i);
        events.addEvent(handle, 0, 0, 0, new long[0], 0); ids.writeString(names[p][handle]);
        if (keys.length > 0) keys[i] = new ActorKey(0, names[p][handle]);
      }
      EventBatchCodec.encode(events, columns); idByteCount += ids.getLength(); handleByteCount += columns.getLength();
      batches.add(new Batch(tables[p], columns.toByteArray(), ids.toByteArray(), keys, count));
    }
    double total = PARTITION_COUNT * ID_COUNT; double[] costs = new double[15];
    for (int pass = -15; pass < 15; pass++) {
      long startNs = System.nanoTime(), sum = 0;
      for (Batch batch : batches) sum += switch (arguments[0]) { case "handles" -> decodeHandles(batch); case "keys" -> findKeys(batch); default -> findBytes(batch); };
      if (pass >= 0) costs[pass] = (System.nanoTime() - startNs) / total;
      if (sum != (long) PARTITION_COUNT * ID_COUNT * (ID_COUNT - 1) / 2) throw new IllegalStateException("handle sum " + sum);
    }
    Arrays.sort(costs);
    System.out.printf("%s %s: %.1f ns; id %.2f B, handle %.2f B%n", arguments[0], arguments[1], costs[7], idByteCount / total, handleByteCount / total);
  }
}
