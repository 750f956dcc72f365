package io.tieline.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class HeapPrefaulterTest {
  private static final List<String> MAP_LINES =
      List.of(
          "60000000-80000000 rw-p 00000000 fe:00 4711                       /opt/a-b/lib.so",
          "80000000-a0000000 ---p 00000000 00:00 0 ",
          "7f0000000000-7f001fe00000 rw-p 00000000 00:00 0 ",
          "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0          [vsyscall]");

  @Test
  void selectsOnlyAnonymousWritableMemoryOfTheHeapSize() {
    assertThat(HeapPrefaulter.findHeapMapping(MAP_LINES, 512 << 20))
        .isEqualTo(new HeapPrefaulter.Mapping(0x7f0000000000L, 510 << 20));
    assertThat(HeapPrefaulter.findHeapMapping(MAP_LINES, 256 << 20)).isNull();
  }
}
