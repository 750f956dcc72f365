package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.MemoryBudget;
import io.tieline.runtime.Role;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Serves one inbound link connection, whose subscriber names partitions and actors. A link beyond
 * the {@link LinkBudget} is refused, and the connection's other links continue. Another node's
 * links to views are never refused, because they may be the inputs of its own views.
 */
final class BinarySession implements ConnectionListener {
  private static final int MAX_CHANNEL_COUNT = 16_384;
  private static final int MAX_LINK_CAPACITY = 8 << 20;
  private static final int CHANNEL_BYTES = 512;

  /** A channel to a partition that the map lacks also has a table of its own. */
  private static final int UNLISTED_CHANNEL_BYTES = 4 << 10;

  /** A frame of subscriptions this large is confirmed even if it causes no row. */
  private static final int CONFIRM_FRAME_BYTES = 1 << 10;

  private final LinkCache cache;
  private final BinaryEncoder encoder;
  private final Publisher publisher;
  private final LinkBudget budget;
  private final MemoryBudget.Account linkAccount;

  /** Separate, so that a subscriber whose links are refused can still probe routes. */
  private final MemoryBudget.Account channelAccount;

  private final boolean fromNode;
  private final Map<Integer, ChannelLinks> channels = new LinkedHashMap<>();

  /** The sum of the lengths of all link arrays. */
  private long linkCapacity;

  BinarySession(
      LinkCache cache,
      PublisherPool pool,
      LinkBudget budget,
      Connection connection,
      WireWriter output) {
    this.budget = budget;
    linkAccount = budget.openAccount();
    channelAccount = budget.openAccount();
    fromNode = connection.getPeer().role() == Role.NODE;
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
    try {
      readRecords(frame);
    } finally {
      encoder.sendRefusals();
    }
  }

  private void readRecords(WireReader frame) {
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
        case LinkFormat.HELD_VERSION -> {
          HeldVersion held = HeldVersion.read(frame);
          if (fromNode) {
            requireChannel(channels.get(id)).channel.table.heldVersions.addReport(held);
          }
        }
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
    int channelBytes = 0;
    if (!fromNode) {
      channelBytes =
          cache.getMap().findPartition(partitionId) == null
              ? UNLISTED_CHANNEL_BYTES
              : CHANNEL_BYTES;
      if (!channelAccount.tryReserveBytes(channelBytes)) {
        throw new MalformedDataException(LinkBudget.REFUSAL);
      }
    }
    channels.put(id, new ChannelLinks(id, partitionId, channelBytes));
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

    private final int channelBytes;

    ChannelLinks(int id, int partitionId, int channelBytes) {
      this.channelBytes = channelBytes;
      CopyTable table = cache.openTable(partitionId);
      channel = new PublisherChannel(publisher, id, table, () -> publisher.addNotice(statusNotice));
      // The first status must not deny an ownership that the table has not yet looked up.
      table.routeSelector.updateUpstream();
      channel.onStatusChanged();
    }

    private void writeStatus() {
      CopyTable table = channel.table;
      int pinnedCopyCount = table.getPath().isEmpty() ? cache.countPinnedCopies(table) : 0;
      encoder.writeStatus(
          channel.id, table.getChain(), !table.getPath().isEmpty(), pinnedCopyCount);
    }

    void subscribe(SubscriptionCodec codec, long tag, WireReader frame) {
      List<ActorSchema> schemas = cache.getMap().getSettings().schemas();
      SubscriptionCodec.Subscription request = codec.readSubscription(frame, tag, schemas.size());
      ActorSchema schema = schemas.get(request.typeIndex());
      StreamKind kind =
          request.background() ? StreamKind.BACKGROUND : StreamKind.forPriority(schema.priority());
      int linkId = request.linkId();

      if (request.partial() && !fromNode) {
        throw new MalformedDataException(
            "link " + linkId + " of a client names a partial aggregate");
      }
      ActorAddress address =
          request.partial()
              ? PartialAddress.createAddress(schema.name(), request.actorId())
              : new ActorAddress(schema.name(), request.actorId());
      PublishedLink previous = linkId < links.length ? links[linkId] : null;
      if (previous == null || !previous.copy.address.equals(address)) {
        unsubscribe(linkId);
        previous = null;
        if ((linkId >= links.length && !tryGrowLinks(linkId))
            || (isBudgeted(address)
                && !budget.tryAddLink(linkAccount, channel.table.partitionId, address))) {
          encoder.writeRefusal(channel.id, kind, linkId, request.serial());
          return;
        }
      }

      PublishedLink link =
          channel.openLink(address, kind, linkId, request.serial(), request.held(), fromNode);
      links[linkId] = link;
      if (!fromNode) {
        cache.fallbackReader.addCopy(link.copy, schema);
      }

      if (previous != null) {
        // The subscription only changes the pace, so the new link takes over the reservation.
        previous.close();
      }
    }

    private boolean isBudgeted(ActorAddress address) {
      ClusterSettings settings = cache.getMap().getSettings();
      return !fromNode
          || settings
              .schemas()
              .get(settings.findTypeIndex(PartialAddress.getSchemaName(address)))
              .isSource();
    }

    private boolean tryGrowLinks(int linkId) {
      long addedLength = linkId + (long) (linkId / 8) + 1 - links.length;
      if (linkCapacity + addedLength > MAX_LINK_CAPACITY) {
        throw new MalformedDataException(
            "link " + linkId + " exceeds the limit of " + MAX_LINK_CAPACITY + " per connection");
      }
      if (!fromNode && !linkAccount.tryReserveBytes(Integer.BYTES * addedLength)) {
        return false;
      }
      linkCapacity += addedLength;
      links = Arrays.copyOf(links, (int) (links.length + addedLength));
      return true;
    }

    void unsubscribe(int linkId) {
      PublishedLink link = linkId < links.length ? links[linkId] : null;
      if (link != null) {
        links[linkId] = null;
        link.close();
        if (isBudgeted(link.copy.address)) {
          budget.removeLink(linkAccount, channel.table.partitionId, link.copy.address);
        }
      }
    }

    void close() {
      for (int linkId = 0; linkId < links.length; linkId++) {
        unsubscribe(linkId);
      }
      linkCapacity -= links.length;
      linkAccount.releaseBytes(fromNode ? 0 : (long) Integer.BYTES * links.length);
      channelAccount.releaseBytes(channelBytes);
      publisher.removeNotice(statusNotice);
      channel.close();
    }
  }
}
