package io.tieline.engine.partition.state;

import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.runtime.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and validates a staged edit, and builds its views. That reads only the actors and links
 * of the graph, which the partition's lock keeps unchanged, so another thread can do it before the
 * log entry that needs the result.
 */
public final class EditPreparation {
  /** {@code editor} is null for an edit in place. */
  public record Result(PartitionEdit edit, @Nullable GraphEditor editor) {}

  private final ActorGraph graph;
  private final byte[] editBytes;
  private volatile @Nullable Result result;

  public EditPreparation(ActorGraph graph, byte[] editBytes) {
    this.graph = graph;
    this.editBytes = editBytes;
  }

  public boolean isFor(ActorGraph currentGraph, byte[] currentBytes) {
    return graph == currentGraph && editBytes == currentBytes;
  }

  /** Any thread may call this. */
  public void runAhead() {
    try {
      result = computeResult();
    } catch (RuntimeException exception) {
      // The log entry repeats the work, and is refused if the edit is invalid.
    }
  }

  /** Throws {@link IllegalArgumentException} if the edit does not fit the graph. */
  public Result getResult() {
    Result known = result;
    if (known == null) {
      known = computeResult();
      result = known;
    }
    return known;
  }

  private Result computeResult() {
    PartitionEdit edit = PartitionEdit.read(new WireReader(editBytes));
    if (edit.inPlace()) {
      new InPlaceEditor(graph, edit).validateEdit();
      return new Result(edit, null);
    }
    GraphEditor editor = new GraphEditor(graph, edit);
    editor.validateEdit();
    return new Result(edit, editor);
  }
}
