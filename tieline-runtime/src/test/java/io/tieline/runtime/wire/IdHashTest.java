package io.tieline.runtime.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdHashTest {
  private static final int ID_COUNT = 1 << 16;

  /** A random function fills 63% of as many buckets as there are ids. */
  @ParameterizedTest
  @ValueSource(strings = {"%d", "M%d", "%08d", "%014d", "%d/Zähler/Netz Süd", "DE0005626680%021d"})
  void spreadsSequentialIdsOverLowAndHighBits(String idFormat) {
    BitSet lowBuckets = new BitSet();
    BitSet highBuckets = new BitSet();
    for (int index = 0; index < ID_COUNT; index++) {
      byte[] id = idFormat.formatted(index).getBytes(StandardCharsets.UTF_8);
      long hash = IdHash.computeHash(0, id, 0, id.length);
      lowBuckets.set((int) hash & (ID_COUNT - 1));
      highBuckets.set((int) (hash >>> 32) & (ID_COUNT - 1));
    }

    assertThat(lowBuckets.cardinality()).isGreaterThan(ID_COUNT * 62 / 100);
    assertThat(highBuckets.cardinality()).isGreaterThan(ID_COUNT * 62 / 100);
  }
}
