package io.tieline.engine.partition.snapshot;

import static io.tieline.engine.partition.snapshot.RowCodec.BLOCK_ROW_COUNT;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * Encodes one of {@link RowCodec}'s arrays against that of a base, without knowing what the columns
 * mean. A value's <i>change</i> is its difference from the base's value. Its <i>residual</i> is the
 * value itself, its change, or its change minus that of an earlier column, whichever varies least
 * in a block: a source's times all advance together. Each column has a stream of its own.
 */
final class RowDeltaCodec {
  // A predictor is one of these, or the index of an earlier column plus FIRST_COLUMN.
  private static final int VALUE = 0;
  private static final int CHANGE = 1;
  private static final int FIRST_COLUMN = 2;

  private static final int BLOCKS_PER_SELECTION = 64;
  private static final int SAMPLE_COUNT = 5;

  private final WireReader base;
  private final RowCodec.Header baseHeader;
  private final int rowCount;
  private final int stride;
  private final long[] baseRows;
  private final long[] rows;
  private final RowCodec baseCodec;
  private final RowCodec codec;
  private final long[] residuals = new long[BLOCK_ROW_COUNT];
  private final long[] samples = new long[SAMPLE_COUNT];
  private int baseRowIndex;

  private RowDeltaCodec(WireReader base, RowCodec.Header header) {
    this.base = base;
    baseHeader = base.hasRemaining() ? RowCodec.Header.read(base) : new RowCodec.Header(0, 0);
    rowCount = header.rowCount();
    stride = header.stride();
    baseRows = new long[BLOCK_ROW_COUNT * stride];
    rows = new long[BLOCK_ROW_COUNT * stride];
    baseCodec = new RowCodec(baseRows, stride, baseHeader.stride());
    codec = new RowCodec(rows, stride, stride);
  }

  /** Consumes one array of {@code target}, and one of {@code base} unless that has ended. */
  static void encodeRows(WireReader base, WireReader target, WireWriter output) {
    RowCodec.Header header = RowCodec.Header.read(target);
    header.write(output);
    new RowDeltaCodec(base, header).encodeBlocks(target, output);
  }

  static void decodeRows(WireReader base, WireReader input, WireWriter output) {
    RowCodec.Header header = RowCodec.Header.read(input);
    header.write(output);
    new RowDeltaCodec(base, header).decodeBlocks(input, output);
  }

  private void encodeBlocks(WireReader target, WireWriter output) {
    WireWriter[] streams = new WireWriter[stride];
    Arrays.setAll(streams, _ -> new WireWriter());
    int[] predictors = new int[stride];
    for (int row = 0; row < rowCount; row += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, rowCount - row);
      readBaseBlock();
      codec.readBlock(target, 0, stride, count);
      for (int column = 0; column < stride; column++) {
        if (row % (BLOCKS_PER_SELECTION * BLOCK_ROW_COUNT) == 0) {
          predictors[column] = selectPredictor(column, count);
        }
        writeResiduals(streams[column], column, predictors[column], count);
      }
    }
    skipBaseBlocks();
    for (WireWriter stream : streams) {
      output.writeVarLong(stream.getLength()).writeRaw(stream.getArray(), 0, stream.getLength());
    }
  }

  private void decodeBlocks(WireReader input, WireWriter output) {
    WireReader[] streams = new WireReader[stride];
    Arrays.setAll(streams, _ -> new WireReader(input.readBuffer(input.readVarInt())));
    for (int row = 0; row < rowCount; row += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, rowCount - row);
      readBaseBlock();
      for (int column = 0; column < stride; column++) {
        readResiduals(streams[column], column, count);
      }
      codec.writeBlock(output, 0, count);
    }
    skipBaseBlocks();
  }

  /** Beyond the base's last row, its last block is the prediction. */
  private void readBaseBlock() {
    int count = Math.min(BLOCK_ROW_COUNT, baseHeader.rowCount() - baseRowIndex);
    if (count > 0) {
      baseCodec.readBlock(base, 0, baseHeader.stride(), count);
      baseRowIndex += count;
    }
  }

  private void skipBaseBlocks() {
    while (baseRowIndex < baseHeader.rowCount()) {
      readBaseBlock();
    }
  }

  private long predictValue(int offset, int column, int predictor) {
    if (predictor < FIRST_COLUMN) {
      return predictor == VALUE ? 0 : baseRows[offset + column];
    }
    int otherOffset = offset + predictor - FIRST_COLUMN;
    return baseRows[offset + column] + rows[otherOffset] - baseRows[otherOffset];
  }

  /** Fills {@link #residuals}, and returns the median of a sample of them. */
  private long computeResiduals(int column, int predictor, int count) {
    for (int index = 0, offset = 0; index < count; index++, offset += stride) {
      residuals[index] = rows[offset + column] - predictValue(offset, column, predictor);
    }
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      samples[index] = residuals[index * count / SAMPLE_COUNT];
    }
    Arrays.sort(samples);
    return samples[SAMPLE_COUNT / 2];
  }

  private int selectPredictor(int column, int count) {
    int selected = CHANGE;
    long minBitCount = countBits(column, CHANGE, count);
    for (int predictor = VALUE; predictor < FIRST_COLUMN + column && minBitCount > 0; predictor++) {
      long bitCount = countBits(column, predictor, count);
      if (bitCount < minBitCount) {
        minBitCount = bitCount;
        selected = predictor;
      }
    }
    return selected;
  }

  private long countBits(int column, int predictor, int count) {
    long median = computeResiduals(column, predictor, count);
    long bitCount = 0;
    for (int index = 0; index < count; index++) {
      bitCount += Long.SIZE - Long.numberOfLeadingZeros(Math.abs(residuals[index] - median));
    }
    return bitCount;
  }

  private void writeResiduals(WireWriter stream, int column, int predictor, int count) {
    long median = computeResiduals(column, predictor, count);
    boolean varies = false;
    for (int index = 0; index < count; index++) {
      varies |= residuals[index] != median;
    }
    stream.writeVarLong(predictor).writeSignedVarLong(median).writeBoolean(varies);
    for (int index = 0; varies && index < count; index++) {
      stream.writeSignedVarLong(residuals[index] - median);
    }
  }

  private void readResiduals(WireReader stream, int column, int count) {
    int predictor = stream.readIndex(FIRST_COLUMN + column);
    long median = stream.readSignedVarLong();
    boolean varies = stream.readBoolean();
    for (int index = 0, offset = 0; index < count; index++, offset += stride) {
      long residual = median + (varies ? stream.readSignedVarLong() : 0);
      rows[offset + column] = predictValue(offset, column, predictor) + residual;
    }
  }
}
