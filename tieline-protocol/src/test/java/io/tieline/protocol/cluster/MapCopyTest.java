package io.tieline.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.api.LinkPriority;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MapCopyTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(
          -7,
          "test",
          Map.of("key", "value"),
          List.of(
              new ActorSchema(
                  "source",
                  List.of("sum"),
                  LinkPriority.LOW,
                  false,
                  new EventSchema("events", "id", List.of(new EventField("amount", true, -5, 5)))),
              new ActorSchema("view", List.of("sum"), LinkPriority.HIGH, true, null)),
          1_000,
          6_000);

  private final Random random = new Random(1);
  private final MapCopy source = new MapCopy();
  private final MapCopy target = new MapCopy();

  @Test
  void convergesWhateverVersionsAPeerMisses() {
    for (int version = 1; version <= 600; version++) {
      SiteMap site = createRandomSite(version, 6);
      source.setMap(new ClusterMap(SETTINGS, List.of(site)));
      if (random.nextInt(version < 200 ? 2 : 40) == 0) {
        transferUpdate();
        ClusterMap received = Objects.requireNonNull(target.getMap());
        assertThat(received.getSites()).containsExactly(site);
        assertThat(received.getSettings()).isEqualTo(SETTINGS);
      }
    }
  }

  @Test
  void aLaterEpochReplacesAnyVersion() {
    NodeInfo node = new NodeInfo("n1", "a", new Endpoint("n1", 1), "http://n1", "rack-1", "host-1");
    SiteMap lost =
        new SiteMap(
            "a", 9, List.of(node), new PartitionInfo(0, List.of("n1")), List.of(), List.of());
    SiteMap successor =
        lost.withVersion(2)
            .withEpoch(
                lost.epoch()
                    .createRecovered(7, "b", new SiteEpoch.Loss(1, 2))
                    .withIdleNodes(List.of(node))
                    .withPendingMove(new SiteEpoch.Move(-3, "a", 5_000)));
    WireReader encoded =
        new WireReader(SiteMapDelta.create(null, successor).write(new WireWriter()).toByteArray());

    assertThat(SiteMapDelta.read(encoded).applyTo(lost)).isEqualTo(successor);
    assertThat(SiteMapDelta.create(null, lost).applyTo(successor)).isNull();
  }

  @Test
  void sendsOnlyTheChange() {
    SiteMap site = createRandomSite(1, 500);
    source.setMap(new ClusterMap(SETTINGS, List.of(site)));
    assertThat(transferUpdate()).isGreaterThan(10_000);

    source.setMap(
        new ClusterMap(
            SETTINGS,
            List.of(site.withVersion(2).withGroup(new PartitionInfo(1, List.of("other"))))));
    assertThat(transferUpdate()).isLessThan(64);
  }

  @Test
  void ignoresAnOlderMapAndAnotherCluster() {
    target.setMap(new ClusterMap(SETTINGS, List.of(createRandomSite(2, 3))));
    for (ClusterMap offered :
        List.of(
            new ClusterMap(SETTINGS, List.of(createRandomSite(1, 3))),
            new ClusterMap(SETTINGS.withIdentity(9, 0), List.of(createRandomSite(3, 3))))) {
      source.setMap(offered);
      assertThat(
              target.readUpdate(
                  new WireReader(
                      source.writeUpdate(new WireWriter(), MapVersions.of(null)).toByteArray())))
          .isNull();
    }
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] bytes =
        MapCodec.writeMap(
                new WireWriter(), new ClusterMap(SETTINGS, List.of(createRandomSite(1, 4))))
            .toByteArray();
    for (int length = 0; length < bytes.length; length++) {
      WireReader truncated = new WireReader(bytes, 0, length);
      assertThatThrownBy(() -> MapCodec.readMap(truncated))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private int transferUpdate() {
    byte[] update = source.writeUpdate(new WireWriter(), target.getVersions()).toByteArray();
    target.setMap(Objects.requireNonNull(target.readUpdate(new WireReader(update))));
    return update.length;
  }

  private SiteMap createRandomSite(long version, int size) {
    return new SiteMap(
        "a",
        version,
        selectNumbers(size).stream()
            .map(number ->
                new NodeInfo(
                    "n" + number, "a", new Endpoint("host", random.nextInt(2)), "http://host"))
            .toList(),
        new PartitionInfo(0, List.of("n" + random.nextInt(size))),
        selectNumbers(size).stream()
            .map(number -> new PartitionInfo(number, List.of("n" + random.nextInt(2))))
            .toList(),
        selectNumbers(size).stream()
            .map(number ->
                new PinnedView(
                    new ActorAddress("view", "V" + number),
                    random.nextInt(2),
                    Map.of("parts", List.of("x"))))
            .toList(),
        random.nextBoolean() ? List.of() : List.of("n1"),
        random.nextInt(3),
        random.nextBoolean(),
        random.nextBoolean() ? List.of() : List.of(new PartitionInfo(size + 1, List.of("n1"))),
        new SiteSummary(
            random.nextLong(),
            random.nextLong(),
            SiteVersions.create(2, index -> random.nextInt(9)),
            List.of(random.nextInt(2))),
        SiteSettings.INITIAL.withValues(Map.of("stale_after_ms", "1000"), version),
        SiteEpoch.INITIAL,
        version % 2 == 0 ? List.of() : List.of("n" + version));
  }

  private List<Integer> selectNumbers(int size) {
    return IntStream.rangeClosed(1, size).filter(number -> random.nextInt(4) > 0).boxed().toList();
  }
}
