package io.tieline.protocol.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WaitingTimesTest {
  private record Entry(long absentSites, long timeNs, WaitingTimes.Group group) {}

  @Test
  void agreesWithAListOfRandomEntries() {
    SplittableRandom random = new SplittableRandom(1);
    WaitingTimes times = new WaitingTimes();
    List<Entry> entries = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      if (random.nextInt(8) < entries.size()) {
        times.removeTime(entries.remove(random.nextInt(entries.size())).group());
      } else {
        long absentSites = random.nextInt(4);
        long timeNs = random.nextInt(3);
        entries.add(new Entry(absentSites, timeNs, times.addTime(absentSites, timeNs)));
      }
      long siteBit = random.nextInt(3);
      assertThat(times.findOldestNs(siteBit))
          .isEqualTo(
              entries.stream()
                  .filter(entry -> (entry.absentSites() & siteBit) == 0)
                  .mapToLong(Entry::timeNs)
                  .min()
                  .orElse(Long.MAX_VALUE));
    }
  }
}
