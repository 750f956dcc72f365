package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.api.LinkPriority;
import java.util.ArrayList;
import java.util.List;

/** One partition on one publishing connection: a stream for each priority that has links. */
final class PublisherChannel {
  final int id;
  final CopyTable table;

  private final Publisher publisher;
  private final Runnable statusListener;
  private final List<PublisherStream> streams = new ArrayList<>(1);

  /** Opens a channel; {@code statusListener} runs when the table's path or holdings change. */
  PublisherChannel(Publisher publisher, int id, CopyTable table, Runnable statusListener) {
    this.publisher = publisher;
    this.id = id;
    this.table = table;
    this.statusListener = statusListener;
    publisher.channels.add(this);
    table.channels.add(this);
    if (table.getPath().isEmpty()) {
      table.routeSelector.scheduleUpdate();
    }
  }

  PublishedLink openLink(
      ActorAddress address, LinkPriority priority, int linkId, int serial, long heldVersion) {
    Copy copy = table.acquireCopy(address);
    PublishedLink link = new PublishedLink(getStream(priority), copy, linkId, serial, heldVersion);
    if (copy.state != RowTable.State.PENDING) {
      link.stream.markChanged(link);
    }
    return link;
  }

  private PublisherStream getStream(LinkPriority priority) {
    for (PublisherStream stream : streams) {
      if (stream.priority == priority) {
        return stream;
      }
    }
    PublisherStream stream = new PublisherStream(publisher, this, priority);
    streams.add(stream);
    return stream;
  }

  void onStatusChanged() {
    statusListener.run();
  }

  void onProofsChanged() {
    streams.forEach(PublisherStream::onProofsChanged);
  }

  void scheduleDueStreams() {
    streams.forEach(PublisherStream::scheduleIfDue);
  }

  /** Closes the channel, whose links must be closed. */
  void close() {
    streams.forEach(publisher::unscheduleStream);
    publisher.channels.remove(this);
    table.channels.remove(this);
  }
}
