package io.tieline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.query.ParentService.Parents;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ParentCacheTest {
  private static final ActorAddress METER = new ActorAddress("meter", "M1");
  private static final List<ActorAddress> OLD_PARENTS = List.of(new ActorAddress("transformer", "T1"));
  private static final List<ActorAddress> NEW_PARENTS = List.of(new ActorAddress("transformer", "T2"));

  private ClusterMap map = new ClusterMap(new ClusterSettings(1, "grid", Map.of(), List.of(), 1_000, 6_000), List.of(createSite(0), createSite(1)));
  private Parents reply = new Parents(OLD_PARENTS, false);
  private long nowNs;
  private int lookupCount;
  private final ParentCache cache = new ParentCache(() -> map, () -> nowNs, (ignoredMap, address) -> {
    lookupCount++;
    return Future.succeededFuture(Optional.of(reply));
  });

  @Test
  void eachChangeCausesOneLookupAfterItsEnd() {
    assertThat(readParents()).contains(OLD_PARENTS);
    for (int version = 2; version <= 3; version++) {
      nowNs += 2 * ParentCache.MAX_SUSPENSION_NS;
      lookupCount = 0;
      reply = new Parents(OLD_PARENTS, true);
      for (int siteIndex = 0; siteIndex < 2; siteIndex++) {
        setTopology(siteIndex, version, false);
        assertThat(readParents()).isEmpty();
        assertThat(readParents()).isEmpty();
      }
      assertThat(lookupCount).isZero();

      reply = new Parents(NEW_PARENTS, false);
      setTopology(0, version, true);
      setTopology(1, version, true);
      assertThat(readParents()).contains(NEW_PARENTS);
      assertThat(readParents()).contains(NEW_PARENTS);
      assertThat(lookupCount).isOne();
    }
  }

  @Test
  void lookupsResumeDuringStalledChange() {
    reply = new Parents(OLD_PARENTS, true);
    setTopology(1, 1, false);
    assertThat(readParents()).isEmpty();

    nowNs += ParentCache.MAX_SUSPENSION_NS;
    assertThat(readParents()).contains(OLD_PARENTS);
    reply = new Parents(NEW_PARENTS, true);
    assertThat(readParents()).contains(NEW_PARENTS);
  }

  private Optional<List<ActorAddress>> readParents() {
    return cache.findParents(METER).await();
  }

  private void setTopology(int siteIndex, long version, boolean stable) {
    map = map.withSite(map.getSites().get(siteIndex).withTopology(version, stable));
  }

  private static SiteMap createSite(int siteIndex) {
    return new SiteMap("site-" + siteIndex, 1, List.of(), new PartitionInfo(PartitionInfo.createId(siteIndex, 0), List.of()), List.of(), List.of());
  }
}
