package io.tieline.engine.partition.identifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceIdsTest {
  /** Each UTF-8 length, and both sides of the surrogates, where UTF-8 and UTF-16 orders differ. */
  private static final int[] CODE_POINTS = {'0', 'a', 0xE9, 0xD7FF, 0xE000, 0xFF21, 0x1F50C};

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsPagesInStringOrder(boolean addsInOrder) {
    SplittableRandom random = new SplittableRandom(1);
    SourceIds ids = new SourceIds();
    NavigableSet<String> expectedIds = new TreeSet<>();
    Stream<String> addedIds = Stream.generate(() -> createId(random)).limit(60_000);
    for (String id : (addsInOrder ? addedIds.sorted() : addedIds).toList()) {
      int typeIndex = random.nextInt(2);
      byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
      if (ids.findHandle(new ActorKey(typeIndex, id)) < 0
          && isIncluded(ids.addId(typeIndex, bytes, 0, bytes.length))
          && typeIndex == 1) {
        expectedIds.add(id);
      }
    }

    List<String> cursors = new ArrayList<>(List.of("", expectedIds.last()));
    for (int index = 0; index < 200; index++) {
      cursors.add(createId(random));
    }
    for (String cursor : cursors) {
      int limit = random.nextInt(40);
      String lastId = random.nextBoolean() ? "" : createId(random);
      assertThat(ids.listIds(1, cursor, lastId, limit, SourceIdsTest::isIncluded))
          .isEqualTo(
              expectedIds.tailSet(cursor, false).stream()
                  .filter(id -> lastId.isEmpty() || id.compareTo(lastId) <= 0)
                  .limit(limit)
                  .toList());
    }
  }

  private static boolean isIncluded(int handle) {
    return handle % 5 != 0;
  }

  private static String createId(SplittableRandom random) {
    int[] codePoints =
        random
            .ints(random.nextInt(1, 6), 0, CODE_POINTS.length)
            .map(index -> CODE_POINTS[index])
            .toArray();
    return new String(codePoints, 0, codePoints.length);
  }
}
