package io.tieline.protocol.cluster;

import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Merges one page of ids from every site. The same instance is the request to each of them. */
final class IdListing implements SiteChannel.Request {
  private final int typeIndex;
  private final String afterId;
  private final int limit;
  private final Consumer<@Nullable List<String>> callback;
  private final List<String> ids = new ArrayList<>();
  private int openSiteCount;
  private boolean failed;

  IdListing(int typeIndex, String afterId, int limit, Consumer<@Nullable List<String>> callback) {
    this.typeIndex = typeIndex;
    this.afterId = afterId;
    this.limit = Math.min(limit, LookupCodec.MAX_ID_COUNT);
    this.callback = callback;
  }

  void start(List<SiteChannel> sites) {
    openSiteCount = sites.size();
    sites.forEach(site -> site.send(this, true));
    if (sites.isEmpty()) {
      onFailure();
    }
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
    ids.addAll(reply.readList(WireReader::readString));
    if (--openSiteCount == 0) {
      callback.accept(LookupCodec.selectFirstIds(ids, limit));
    }
    return true;
  }

  @Override
  public void onFailure() {
    if (!failed) {
      failed = true;
      callback.accept(null);
    }
  }
}
