package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import java.util.ArrayList;
import java.util.List;

/** One partition on one publishing connection: a stream for each kind that has links. */
final class PublisherChannel {
  final int id;
  final CopyTable table;

  private final Publisher publisher;
  private final Runnable statusListener;
  private final List<PublisherStream> streams = new ArrayList<>(1);

  /** Whether every stream knows of changed proofs and is scheduled, so no commit need visit it. */
  private boolean awaitsSweep;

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
      ActorAddress address,
      StreamKind kind,
      int linkId,
      int serial,
      HeldVersion held,
      boolean trusted) {
    Copy copy = table.acquireCopy(address, kind == StreamKind.BACKGROUND);
    PublishedLink link = new PublishedLink(getStream(kind), copy, linkId, serial, held, trusted);
    if (copy.state != RowTable.State.PENDING) {
      link.stream.markChanged(link);
    }
    return link;
  }

  private PublisherStream getStream(StreamKind kind) {
    for (PublisherStream stream : streams) {
      if (stream.kind == kind) {
        return stream;
      }
    }
    PublisherStream stream = new PublisherStream(publisher, this, kind);
    streams.add(stream);
    watchProofs();
    return stream;
  }

  void onStatusChanged() {
    statusListener.run();
  }

  void onProofsChanged() {
    if (!awaitsSweep) {
      awaitsSweep = !streams.isEmpty();
      for (PublisherStream stream : streams) {
        stream.onProofsChanged();
        awaitsSweep &= stream.scheduled;
      }
    }
  }

  /** Call this when a stream sweeps, or is added. */
  void watchProofs() {
    awaitsSweep = false;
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
