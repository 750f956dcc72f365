package io.tieline.protocol.cluster;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges one page of ids from every site.
 *
 * <p>Each site answers for a stable topology version, but an id can move between two sites'
 * answers. A round therefore counts only if each site still has the version that was known before
 * the round began: first from the map, which may be outdated, and then from the first round.
 */
final class IdListing {
  private static final int MAX_ROUND_COUNT = 2;

  private final int typeIndex;
  private final String afterId;
  private final int limit;
  private final Consumer<@Nullable List<String>> callback;
  private final List<String> ids = new ArrayList<>();
  private final Map<Integer, KnownTopologies> answers = new HashMap<>();
  private List<SiteChannel> sites = List.of();
  private long[] expectedVersions = {};
  private long[] versions = {};
  private int roundCount;
  private int openSiteCount;
  private boolean failed;

  IdListing(int typeIndex, String afterId, int limit, Consumer<@Nullable List<String>> callback) {
    this.typeIndex = typeIndex;
    this.afterId = afterId;
    this.limit = Math.min(limit, LookupCodec.MAX_ID_COUNT);
    this.callback = callback;
  }

  void start(List<SiteChannel> siteChannels, @Nullable ClusterMap map) {
    sites = siteChannels;
    if (map == null) {
      failListing();
    } else {
      startRound(map.getSites().stream().mapToLong(SiteMap::getStableVersion).toArray());
    }
  }

  private void startRound(long[] knownVersions) {
    expectedVersions = knownVersions;
    versions = new long[sites.size()];
    ids.clear();
    roundCount++;
    openSiteCount = sites.size();
    for (int siteIndex = 0; siteIndex < sites.size(); siteIndex++) {
      sites.get(siteIndex).send(new SiteRequest(siteIndex), true);
    }
  }

  private void finishRound() {
    if (Arrays.equals(versions, expectedVersions) && KnownTopologies.areConsistent(answers)) {
      callback.accept(LookupCodec.selectFirstIds(ids, limit));
    } else if (roundCount < MAX_ROUND_COUNT) {
      startRound(versions);
    } else {
      failListing();
    }
  }

  private void failListing() {
    if (!failed) {
      failed = true;
      callback.accept(null);
    }
  }

  private final class SiteRequest implements SiteChannel.Request {
    private final int siteIndex;

    SiteRequest(int siteIndex) {
      this.siteIndex = siteIndex;
    }

    @Override
    public String getMethod() {
      return LookupCodec.LIST_METHOD;
    }

    @Override
    public WireWriter createBody() {
      return new WireWriter().writeVarLong(typeIndex).writeString(afterId).writeVarLong(limit);
    }

    @Override
    public boolean onReply(WireReader reply) {
      versions[siteIndex] = reply.readVarLong();
      answers.put(siteIndex, KnownTopologies.read(reply));
      ids.addAll(reply.readList(WireReader::readString));
      if (--openSiteCount == 0) {
        finishRound();
      }
      return true;
    }

    @Override
    public void onFailure() {
      failListing();
    }
  }
}
