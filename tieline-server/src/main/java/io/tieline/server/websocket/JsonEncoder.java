package io.tieline.server.websocket;

import io.tieline.formats.ViewJson;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.AddressSession;
import io.tieline.protocol.link.Copy;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.StreamKind;

/** Writes a publisher's records as a JSON array of messages. They contain no text from users. */
final class JsonEncoder implements AddressSession.Transport {
  private static final int MAX_RETAINED_CHARACTERS = 2 << 10;

  private final LinkSocket socket;
  private final RowJsonCache rows;
  private final ClusterSettings settings;
  private final int fieldCount;
  private StringBuilder text = new StringBuilder();
  private int channelId;
  private StreamKind kind = StreamKind.HIGH;

  JsonEncoder(LinkSocket socket, RowJsonCache rows, ClusterSettings settings) {
    this.socket = socket;
    this.rows = rows;
    this.settings = settings;
    fieldCount = HistoryToken.countFields(settings);
  }

  private StringBuilder beginMessage(String type) {
    return text.append(text.isEmpty() ? '[' : ',').append("{\"type\":\"").append(type).append('"');
  }

  private StringBuilder beginMessage(String type, long id) {
    return beginMessage(type).append(",\"id\":").append(id);
  }

  private StringBuilder appendGroup(int group) {
    text.append(",\"group\":\"").append(channelId).append('.').append(kind.ordinal());
    return text.append('.').append(group).append('"');
  }

  @Override
  public int getLength() {
    return text.length();
  }

  @Override
  public void selectStream(int newChannelId, StreamKind newKind) {
    channelId = newChannelId;
    kind = newKind;
  }

  @Override
  public void writeProof(int group, Proof proof) {
    beginMessage("proof");
    appendGroup(group);
    appendTime("time_ms", group < 0 ? proof.feedTimeNs() : proof.timeNs());
    if (proof.hasFeeds()) {
      appendTime("feed_time_ms", proof.feedTimeNs());
    }
    if (!proof.hasFeedTime()) {
      long estimateMs = proof.estimatedWallClockMs();
      text.append(",\"estimated_unix_ms\":").append(estimateMs == 0 ? "null" : estimateMs);
    }
    StaleReason reason = group < 0 ? StaleReason.FEED_BEHIND : proof.reason();
    text.append(",\"reason\":\"").append(ViewJson.formatName(reason)).append("\"}");
  }

  private void appendTime(String name, long timeNs) {
    text.append(",\"").append(name).append("\":");
    if (timeNs == Proof.NO_TIME) {
      text.append("null");
    } else {
      text.append(Math.floorDiv(timeNs, 1_000_000));
    }
  }

  /** A client that reads only {@code time_ms} must find such rows stale too. */
  @Override
  public boolean separatesRowsOfLostFeeds() {
    return true;
  }

  @Override
  public void writeJoin(int linkId, int serial, int group, long historyId) {
    beginMessage("link", linkId);
    appendGroup(group)
        .append(",\"history_id\":\"")
        .append(new HistoryToken(historyId, fieldCount).formatText())
        .append("\"}");
  }

  @Override
  public void writeLeave(int linkId, int serial) {
    beginMessage("link", linkId).append(",\"group\":null}");
  }

  @Override
  public void writeNotFound(int linkId) {
    beginMessage("gone", linkId).append('}');
  }

  @Override
  public void writeRow(int linkId, Copy copy) {
    beginMessage("row", linkId).append(',').append(rows.encodeMembers(copy, settings)).append('}');
  }

  @Override
  public void sendFrame(long creditRequestId) {
    if (creditRequestId != 0) {
      beginMessage("credit_request", creditRequestId).append('}');
    }
    socket.sendText(text.isEmpty() ? "[]" : text.append(']').toString());
    if (text.capacity() > MAX_RETAINED_CHARACTERS) {
      text = new StringBuilder();
    }
    text.setLength(0);
  }

  @Override
  public void onTimeout() {
    socket.close("the client returned no credit");
  }
}
