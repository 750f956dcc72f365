package io.tieline.testkit.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.raft.storage.LogEntry;
import io.tieline.raft.storage.LogStore;
import io.tieline.raft.storage.RecoveredGroup;
import io.tieline.raft.storage.Snapshot;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Random Raft-like use of one group's storage, and the states that recovery may return. */
final class LogWorkload {
  private record EntryId(long index, long term) {}

  private static final EntryId START = new EntryId(0, 0);

  private final int groupId;
  private final SplittableRandom random;
  private final Map<EntryId, EntryId> predecessors = new HashMap<>();
  private final List<EntryId> lastEntryHistory = new ArrayList<>(List.of(START));
  private final List<Long> metadataHistory = new ArrayList<>(List.of(0L));
  private int firstValidEntryState;
  private int firstValidMetadataState;
  private long highestTerm;
  private EntryId lastEntry = START;
  private long committedIndex;
  private boolean installing;

  LogWorkload(int groupId, SplittableRandom random) {
    this.groupId = groupId;
    this.random = random;
  }

  void runRandomOperation(LogStore store) {
    int choice = random.nextInt(200);
    if (installing) {
      return;
    } else if (choice == 0) {
      store.deleteLog(groupId);
      committedIndex = 0;
      setLastEntry(START);
    } else if (choice == 1) {
      installSnapshot(store);
    } else if (choice < 8) {
      metadataHistory.add(++highestTerm);
      store.saveMetadata(groupId, new WireWriter().writeLong(highestTerm).toByteArray());
    } else if (choice < 16) {
      lastEntry = findUncommittedAncestor();
      appendEntry(store, ++highestTerm);
    } else if (choice < 18 || store.needsSnapshot(groupId)) {
      EntryId covered = findUncommittedAncestor();
      if (covered.index() > committedIndex) {
        committedIndex = covered.index();
        store.saveSnapshot(groupId, createSnapshot(covered), () -> {});
      }
    } else if (choice < 70) {
      int entryState = lastEntryHistory.size() - 1;
      int metadataState = metadataHistory.size() - 1;
      store.sync(() -> {
        assertThat(metadataState).isGreaterThanOrEqualTo(firstValidMetadataState);
        firstValidEntryState = Math.max(firstValidEntryState, entryState);
        firstValidMetadataState = metadataState;
      });
    } else {
      boolean isOwnTerm = lastEntry.term() == highestTerm && lastEntry.index() > 0;
      appendEntry(store, isOwnTerm ? highestTerm : ++highestTerm);
    }
  }

  /** After {@code damaged} storage any earlier state is valid, otherwise none before a sync. */
  void checkRecovery(List<RecoveredGroup> groups, boolean damaged) {
    RecoveredGroup recovered =
        groups.stream()
            .filter(group -> group.groupId() == groupId)
            .findFirst()
            .orElse(new RecoveredGroup(groupId, new byte[0], null, List.of(), 0));
    Snapshot snapshot = recovered.snapshot();
    EntryId position = snapshot == null ? START : new EntryId(snapshot.index(), snapshot.term());
    committedIndex = position.index();
    if (snapshot != null) {
      assertThat(snapshot.data()).isEqualTo(createPayload(position));
    }
    for (LogEntry entry : recovered.entries()) {
      EntryId id = new EntryId(entry.index(), entry.term());
      assertThat(predecessors.get(id)).isEqualTo(position);
      assertThat(entry.openPayload().getArray()).isEqualTo(createPayload(id));
      position = id;
    }
    long metadata =
        recovered.metadata().length == 0 ? 0 : new WireReader(recovered.metadata()).readLong();
    assertThat(metadataHistory.lastIndexOf(metadata))
        .as("metadata of group %d", groupId)
        .isGreaterThanOrEqualTo(damaged ? 0 : firstValidMetadataState);
    assertThat(lastEntryHistory.lastIndexOf(position))
        .as("last entry %s of group %d", position, groupId)
        .isGreaterThanOrEqualTo(damaged ? 0 : firstValidEntryState);
    setLastEntry(position);
    metadataHistory.add(metadata);
    firstValidEntryState = lastEntryHistory.size() - 1;
    firstValidMetadataState = metadataHistory.size() - 1;
    installing = false;
    highestTerm++;
  }

  private void installSnapshot(LogStore store) {
    committedIndex += random.nextInt(1, 30);
    EntryId covered = new EntryId(committedIndex, ++highestTerm);
    installing = true;
    setLastEntry(covered);
    store.saveSnapshot(groupId, createSnapshot(covered), () -> installing = false);
  }

  private void appendEntry(LogStore store, long term) {
    EntryId id = new EntryId(lastEntry.index() + 1, term);
    predecessors.put(id, lastEntry);
    setLastEntry(id);
    store
        .append(
            groupId, null, new LogEntry(id.index(), term, 1, ByteBuffer.wrap(createPayload(id))))
        .releasePayload();
  }

  private EntryId findUncommittedAncestor() {
    EntryId id = lastEntry;
    for (int count = random.nextInt(4); count > 0 && id.index() > committedIndex; count--) {
      id = predecessors.getOrDefault(id, START);
    }
    return id;
  }

  private void setLastEntry(EntryId id) {
    lastEntry = id;
    lastEntryHistory.add(id);
  }

  private Snapshot createSnapshot(EntryId id) {
    byte[] data = createPayload(id);
    return new Snapshot(id.index(), id.term(), data, data.length);
  }

  private byte[] createPayload(EntryId id) {
    SplittableRandom source = new SplittableRandom((id.index() << 32) + (id.term() << 8) + groupId);
    byte[] payload = new byte[source.nextInt(100)];
    source.nextBytes(payload);
    return payload;
  }
}
