package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.protocol.runtime.Connection;
import io.tieline.protocol.runtime.ConnectionListener;
import io.tieline.protocol.wire.MalformedDataException;
import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Serves one inbound link connection, whose subscriber names partitions and actors. */
final class BinarySession implements ConnectionListener {
  private static final int MAX_CHANNEL_COUNT = 16_384;

  /** A frame of subscriptions this large is confirmed even if it causes no row. */
  private static final int CONFIRM_FRAME_BYTES = 1 << 10;

  private final LinkCache cache;
  private final BinaryEncoder encoder;
  private final Publisher publisher;
  private final Map<Integer, ChannelLinks> channels = new LinkedHashMap<>();

  /** The lengths of all link arrays, which is what the limit on links bounds. */
  private long linkCapacity;

  BinarySession(LinkCache cache, PublisherPool pool, Connection connection, WireWriter output) {
    this.cache = cache;
    encoder = new BinaryEncoder(connection, output);
    publisher =
        new Publisher(
            pool,
            encoder,
            () -> {
              connection.close();
              onClose(connection, "no credit");
            });
  }

  @Override
  public void onFrame(Connection connection, WireReader frame) {
    encoder.readBytes += frame.getRemaining();
    if (frame.getRemaining() >= CONFIRM_FRAME_BYTES) {
      publisher.requireFrame();
    }
    ChannelLinks selected = null;
    SubscriptionCodec codec = new SubscriptionCodec();
    while (frame.hasRemaining()) {
      long tag = LinkFormat.readTag(frame);
      int id = LinkFormat.getId(tag);
      switch (LinkFormat.getKind(tag)) {
        case LinkFormat.CREDIT ->
            publisher.onCredit(frame.readVarLong(), LinkFormat.readTime(frame));
        case LinkFormat.OPEN_CHANNEL -> openChannel(id, frame.readVarInt());
        case LinkFormat.CLOSE_CHANNEL -> {
          requireChannel(channels.remove(id)).close();
          selected = null;
        }
        case LinkFormat.SELECT_CHANNEL -> {
          selected = channels.get(id);
          codec = new SubscriptionCodec();
        }
        case LinkFormat.SUBSCRIBE -> requireChannel(selected).subscribe(codec, tag, frame);
        case LinkFormat.UNSUBSCRIBE -> requireChannel(selected).unsubscribe(id);
        default ->
            throw new MalformedDataException("unknown link record " + LinkFormat.getKind(tag));
      }
    }
  }

  private static ChannelLinks requireChannel(@Nullable ChannelLinks channel) {
    if (channel == null) {
      throw new MalformedDataException("link record names a channel that is not open");
    }
    return channel;
  }

  private void openChannel(int id, int partitionId) {
    if (channels.containsKey(id) || channels.size() == MAX_CHANNEL_COUNT) {
      throw new MalformedDataException(
          "channel " + id + " is already open or exceeds the limit of " + MAX_CHANNEL_COUNT);
    }
    channels.put(id, new ChannelLinks(id, partitionId));
  }

  @Override
  public void onClose(Connection connection, String reason) {
    publisher.close();
    channels.values().forEach(ChannelLinks::close);
    channels.clear();
  }

  /** A channel and its links, by the subscriber's link id. */
  private final class ChannelLinks {
    private final Runnable statusNotice = this::writeStatus;
    private final PublisherChannel channel;
    private @Nullable PublishedLink[] links = {};

    ChannelLinks(int id, int partitionId) {
      CopyTable table = cache.openTable(partitionId);
      channel = new PublisherChannel(publisher, id, table, () -> publisher.addNotice(statusNotice));
      // The first status must not deny an ownership that the table has not yet looked up.
      table.routeSelector.updateUpstream();
      channel.onStatusChanged();
    }

    private void writeStatus() {
      CopyTable table = channel.table;
      int pinnedCopyCount = 0;
      if (table.getPath().isEmpty()) {
        for (ActorAddress address : cache.listPinnedViews(table.partitionId)) {
          pinnedCopyCount += table.findState(address) == RowTable.State.PRESENT ? 1 : 0;
        }
      }
      encoder.writeStatus(channel.id, table.getPath(), pinnedCopyCount);
    }

    void subscribe(SubscriptionCodec codec, long tag, WireReader frame) {
      List<ActorSchema> schemas = cache.getMap().getSettings().schemas();
      SubscriptionCodec.Subscription request = codec.readSubscription(frame, tag, schemas.size());
      ActorSchema schema = schemas.get(request.typeIndex());
      StreamKind kind =
          request.background() ? StreamKind.BACKGROUND : StreamKind.forPriority(schema.priority());
      int linkId = request.linkId();
      if (linkId >= links.length) {
        growLinks(linkId);
      }
      ActorAddress address = new ActorAddress(schema.name(), request.actorId());
      PublishedLink link =
          channel.openLink(address, kind, linkId, request.serial(), request.heldVersion());
      unsubscribe(linkId);
      links[linkId] = link;
    }

    private void growLinks(int linkId) {
      long availableLength = publisher.limits.maxLinkCount() - linkCapacity + links.length;
      if (linkId >= availableLength) {
        throw new MalformedDataException(
            "link "
                + linkId
                + " exceeds the limit of "
                + publisher.limits.maxLinkCount()
                + " per connection");
      }
      int length = (int) Math.min(availableLength, linkId + linkId / 8 + 1L);
      linkCapacity += length - links.length;
      links = Arrays.copyOf(links, length);
    }

    void unsubscribe(int linkId) {
      PublishedLink link = linkId < links.length ? links[linkId] : null;
      if (link != null) {
        links[linkId] = null;
        link.close();
      }
    }

    void close() {
      for (int linkId = 0; linkId < links.length; linkId++) {
        unsubscribe(linkId);
      }
      linkCapacity -= links.length;
      publisher.removeNotice(statusNotice);
      channel.close();
    }
  }
}
