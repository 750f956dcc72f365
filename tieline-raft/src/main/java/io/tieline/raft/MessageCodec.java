package io.tieline.raft;

import io.tieline.raft.Message.Append;
import io.tieline.raft.Message.AppendAccepted;
import io.tieline.raft.Message.AppendRejected;
import io.tieline.raft.Message.Header;
import io.tieline.raft.Message.HistoryConflict;
import io.tieline.raft.Message.MembershipQuery;
import io.tieline.raft.Message.Resignation;
import io.tieline.raft.Message.SnapshotChunk;
import io.tieline.raft.Message.SnapshotProgress;
import io.tieline.raft.Message.Superseded;
import io.tieline.raft.Message.TimeoutNow;
import io.tieline.raft.Message.VoteRequest;
import io.tieline.raft.Message.VoteResponse;
import io.tieline.raft.storage.LogEntry;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** The encoding of messages, as docs/formats/replication.md describes it. */
final class MessageCodec {
  private static final int VOTE_REQUEST = 0;
  private static final int VOTE_RESPONSE = 1;
  private static final int APPEND = 2;
  private static final int APPEND_ACCEPTED = 3;
  private static final int APPEND_REJECTED = 4;
  private static final int SNAPSHOT_CHUNK = 5;
  private static final int SNAPSHOT_PROGRESS = 6;
  private static final int TIMEOUT_NOW = 7;
  private static final int RESIGNATION = 8;
  private static final int MEMBERSHIP_QUERY = 9;
  private static final int SUPERSEDED = 10;
  private static final int PROBE = 11;
  private static final int PROBE_RESPONSE = 12;
  private static final int PREPARE_TAKEOVER = 13;
  private static final int TAKEOVER_READY = 14;
  private static final int HISTORY_CONFLICT = 15;
  private static final JoinBarrier.State[] BARRIER_STATES = JoinBarrier.State.values();

  private MessageCodec() {}

  static void write(WireWriter output, Header header, Message message) {
    output
        .writeVarLong(header.groupId())
        .writeVarLong(header.term())
        .writeBoolean(header.lineage() != null);
    if (header.lineage() != null) {
      header.lineage().write(output);
    }
    header.committedEntry().write(output);
    output
        .writeLong(header.incarnation())
        .writeByte(header.barrierState().ordinal())
        .writeBoolean(header.lostCommits())
        .writeLong(header.recipientIncarnation());
    header.configuration().write(output);
    output.writeVarLong(header.round());
    switch (message) {
      case VoteRequest request -> {
        request.lastEntry().write(output.writeByte(VOTE_REQUEST).writeBoolean(request.preVote()));
        output.writeVarLong(request.uptimeS());
      }
      case VoteResponse response ->
          startResponse(output, VOTE_RESPONSE, response)
              .writeBoolean(response.preVote())
              .writeBoolean(response.granted())
              .writeList(response.assignedReplicas(), WireWriter::writeString);
      case Append append -> writeAppend(output.writeByte(APPEND), append);
      case AppendAccepted response ->
          startResponse(output, APPEND_ACCEPTED, response)
              .writeLong(response.sendTimeNs())
              .writeVarLong(response.matchIndex())
              .writeBoolean(response.canServe())
              .writeVarLong(response.uptimeS());
      case AppendRejected response -> {
        startResponse(output, APPEND_REJECTED, response).writeLong(response.sendTimeNs());
        response.hint().write(output.writeVarLong(response.attempt()));
      }
      case SnapshotChunk chunk -> {
        chunk.position().write(output.writeByte(SNAPSHOT_CHUNK).writeVarLong(chunk.attempt()));
        output.writeVarLong(chunk.totalBytes()).writeVarLong(chunk.offset());
        output.writeBytes(chunk.bytes()).writeSignedVarLong(chunk.commandAgeNs());
      }
      case SnapshotProgress response ->
          startResponse(output, SNAPSHOT_PROGRESS, response)
              .writeVarLong(response.attempt())
              .writeVarLong(response.receivedBytes());
      case TimeoutNow request ->
          output.writeByte(TIMEOUT_NOW).writeSignedVarLong(request.commandAgeNs());
      case Message.Probe probe ->
          output
              .writeByte(PROBE)
              .writeVarLong(probe.sendTimeNs())
              .writeBoolean(probe.requestsReport());
      case Message.ProbeResponse response ->
          startResponse(output, PROBE_RESPONSE, response)
              .writeVarLong(response.sendTimeNs())
              .writeVarLong(response.syncLatencyNs())
              .writeVarLong(response.quorumLatencyNs());
      case Message.PrepareTakeover _ -> output.writeByte(PREPARE_TAKEOVER);
      case Message.TakeoverReady response -> startResponse(output, TAKEOVER_READY, response);
      case Resignation _ -> output.writeByte(RESIGNATION);
      case MembershipQuery _ -> output.writeByte(MEMBERSHIP_QUERY);
      case HistoryConflict response ->
          startResponse(output, HISTORY_CONFLICT, response).writeBoolean(response.led());
      case Superseded response ->
          response.committed().write(startResponse(output, SUPERSEDED, response));
    }
  }

  static Header readHeader(WireReader input) {
    return new Header(
        input.readVarInt(),
        input.readVarLong(),
        input.readBoolean() ? Lineage.read(input) : null,
        LogPosition.read(input),
        input.readLong(),
        input.readEnum(BARRIER_STATES),
        input.readBoolean(),
        input.readLong(),
        LogPosition.read(input),
        input.readVarLong());
  }

  /** The entries of an append refer to the next bytes of {@code payloads}, without a copy. */
  static Message readMessage(WireReader input, WireReader payloads) {
    int type = input.readByte();
    return switch (type) {
      case VOTE_REQUEST ->
          new VoteRequest(input.readBoolean(), LogPosition.read(input), input.readVarInt());
      case VOTE_RESPONSE ->
          new VoteResponse(
              input.readLong(),
              input.readBoolean(),
              input.readBoolean(),
              input.readList(WireReader::readString));
      case APPEND -> readAppend(input, payloads);
      case APPEND_ACCEPTED ->
          new AppendAccepted(
              input.readLong(),
              input.readLong(),
              input.readVarLong(),
              input.readBoolean(),
              input.readVarInt());
      case APPEND_REJECTED ->
          new AppendRejected(
              input.readLong(), input.readLong(), input.readVarLong(), LogPosition.read(input));
      case SNAPSHOT_CHUNK -> readSnapshotChunk(input);
      case SNAPSHOT_PROGRESS ->
          new SnapshotProgress(input.readLong(), input.readVarLong(), input.readVarInt());
      case TIMEOUT_NOW -> new TimeoutNow(input.readSignedVarLong());
      case PROBE -> new Message.Probe(input.readVarLong(), input.readBoolean());
      case PROBE_RESPONSE ->
          new Message.ProbeResponse(
              input.readLong(), input.readVarLong(), input.readVarLong(), input.readVarLong());
      case PREPARE_TAKEOVER -> new Message.PrepareTakeover();
      case TAKEOVER_READY -> new Message.TakeoverReady(input.readLong());
      case RESIGNATION -> new Resignation();
      case MEMBERSHIP_QUERY -> new MembershipQuery();
      case HISTORY_CONFLICT -> new HistoryConflict(input.readLong(), input.readBoolean());
      case SUPERSEDED -> new Superseded(input.readLong(), Configuration.read(input));
      default -> throw new MalformedDataException("unknown replication message type " + type);
    };
  }

  private static WireWriter startResponse(WireWriter output, int type, Message.Response response) {
    return output.writeByte(type).writeLong(response.requesterIncarnation());
  }

  private static void writeAppend(WireWriter output, Append append) {
    append.previous().write(output.writeLong(append.sendTimeNs()).writeVarLong(append.attempt()));
    output
        .writeVarLong(append.commitIndex())
        .writeVarLong(append.replicatedIndex())
        .writeVarLong(append.successorIndex() + 1L)
        .writeList(
            append.entries(),
            (writer, entry) ->
                writer
                    .writeVarLong(entry.term())
                    .writeByte(entry.kind())
                    .writeVarLong(entry.getPayload().limit()));
  }

  private static Append readAppend(WireReader input, WireReader payloads) {
    long sendTimeNs = input.readLong();
    long attempt = input.readVarLong();
    LogPosition previous = LogPosition.read(input);
    long commitIndex = input.readVarLong();
    long replicatedIndex = input.readVarLong();
    int successorIndex = input.readVarInt() - 1;
    int entryCount = input.readCount();
    List<LogEntry> entries = new ArrayList<>();
    for (int number = 1; number <= entryCount; number++) {
      entries.add(
          new LogEntry(
              previous.index() + number,
              input.readVarLong(),
              input.readIndex(GroupLog.KIND_COUNT),
              payloads.readBuffer(input.readVarInt())));
    }
    return new Append(
        sendTimeNs, attempt, previous, commitIndex, replicatedIndex, successorIndex, entries);
  }

  private static SnapshotChunk readSnapshotChunk(WireReader input) {
    SnapshotChunk chunk =
        new SnapshotChunk(
            input.readVarLong(),
            LogPosition.read(input),
            input.readVarInt(),
            input.readVarInt(),
            input.readBytes(),
            input.readSignedVarLong());
    if (chunk.bytes().length > chunk.totalBytes() - chunk.offset()) {
      throw new MalformedDataException(
          "snapshot chunk at offset "
              + chunk.offset()
              + " exceeds "
              + chunk.totalBytes()
              + " bytes");
    }
    return chunk;
  }
}
