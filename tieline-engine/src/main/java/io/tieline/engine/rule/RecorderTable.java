package io.tieline.engine.rule;

import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.protocol.link.RowTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The {@link WeightRecorder}s of one owner. It passes a change only to the recorders of the changed
 * view, so its cost does not depend on the number of holds.
 */
final class RecorderTable implements RowTable.Listener, SourceTable.HeldListener {

  private final PartitionOwner owner;
  private final Int2ObjectHashMap<List<WeightRecorder>> recordersBySlot = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<List<WeightRecorder>> recordersByView = new Int2ObjectHashMap<>();
  private final List<WeightRecorder> changedRecorders = new ArrayList<>();
  private int recorderCount;

  RecorderTable(PartitionOwner owner) {
    this.owner = owner;
    owner.getTable().addListener(this);
    owner.getGraph().getSources().addHeldListener(this);
  }

  int getRecorderCount() {
    return recorderCount;
  }

  void addRecorder(WeightRecorder recorder) {
    recorderCount++;
    for (int slot : recorder.slots) {
      recordersBySlot.computeIfAbsent(slot, _ -> new ArrayList<>(1)).add(recorder);
    }
    for (int view : recorder.views) {
      recordersByView.computeIfAbsent(view, _ -> new ArrayList<>(1)).add(recorder);
    }
  }

  /** Returns whether it was the last one, in which case this table is closed. */
  boolean removeRecorder(WeightRecorder recorder) {
    recorder.changed = false;
    for (int slot : recorder.slots) {
      removeEntry(recordersBySlot, slot, recorder);
      owner.getTable().release(slot);
    }
    for (int view : recorder.views) {
      removeEntry(recordersByView, view, recorder);
    }
    if (--recorderCount == 0) {
      owner.getTable().removeListener(this);
      owner.getGraph().getSources().removeHeldListener(this);
    }
    return recorderCount == 0;
  }

  private static void removeEntry(
      Int2ObjectHashMap<List<WeightRecorder>> index, int key, WeightRecorder recorder) {
    List<WeightRecorder> recorders = Objects.requireNonNull(index.get(key));
    recorders.remove(recorder);
    if (recorders.isEmpty()) {
      index.remove(key);
    }
  }

  @Override
  public void onSlotChanged(int slot) {
    for (WeightRecorder recorder : recordersBySlot.getOrDefault(slot, List.of())) {
      if (!recorder.changed) {
        recorder.changed = true;
        changedRecorders.add(recorder);
      }
    }
  }

  @Override
  public void onUpdate() {
    owner.getGraph().runGuarded(this::recordChanges);
  }

  private void recordChanges() {
    for (WeightRecorder recorder : changedRecorders) {
      if (recorder.changed) {
        recorder.changed = false;
        recorder.recordChange();
      }
    }
    changedRecorders.clear();
  }

  @Override
  public void onHeldChanged(int handle, boolean held) {
    int view = owner.getGraph().getSources().getView(handle);
    for (WeightRecorder recorder : recordersByView.getOrDefault(view, List.of())) {
      recorder.onHeldChanged(handle, held);
    }
  }
}
