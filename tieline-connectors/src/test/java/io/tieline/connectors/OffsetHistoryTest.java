package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.cluster.SiteEpoch;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OffsetHistoryTest {
  private static final SiteEpoch.Loss LOSS = new SiteEpoch.Loss(990_000, 1_200_000);

  /** Has one record acknowledged in each second up to Unix second 1,000. */
  private static OffsetHistory createHistory() {
    OffsetHistory history = new OffsetHistory("", List.of());
    for (int second = 0; second <= 1_000; second++) {
      history.addMark(1_000L * second, second);
    }
    return history;
  }

  @Test
  void replaysEachLossOnceFromBeforeItsStart() {
    OffsetHistory history = createHistory();
    assertThat(history.startReplay(List.of(LOSS))).hasValue(980);
    assertThat(history.startReplay(List.of(LOSS))).isEmpty();
  }

  @Test
  void aLaterProcessRepeatsOnlyAnUnfinishedReplay() {
    OffsetHistory history = createHistory();
    assertThat(history.startReplay(List.of(LOSS))).isPresent();
    assertThat(
            new OffsetHistory(history.formatMetadata(1_000_000), List.of(LOSS))
                .startReplay(List.of(LOSS)))
        .hasValue(700);

    history.finishReplay();
    assertThat(
            new OffsetHistory(history.formatMetadata(1_000_000), List.of(LOSS))
                .startReplay(List.of(LOSS)))
        .isEmpty();
  }

  @Test
  void aLossBeforeTheCommittedMarkIsReplayedFromTheFirstRecord() {
    List<SiteEpoch.Loss> losses = List.of(new SiteEpoch.Loss(500_000, 1_200_000));
    assertThat(
            new OffsetHistory(createHistory().formatMetadata(1_000_000), losses)
                .startReplay(losses))
        .hasValue(0);
  }

  @Test
  void aLossSoonAfterAReplayIncludesTheReplayedRecords() {
    OffsetHistory history = createHistory();
    assertThat(history.startReplay(List.of(LOSS))).hasValue(980);
    history.addMark(1_210_000, 1_210);
    history.finishReplay();
    history.addMark(1_230_000, 1_230);
    List<SiteEpoch.Loss> losses = List.of(LOSS, new SiteEpoch.Loss(1_225_000, 1_600_000));

    assertThat(new OffsetHistory(history.formatMetadata(1_512_000), losses).startReplay(losses))
        .hasValue(980);
    assertThat(history.startReplay(losses)).hasValue(980);
  }

  @Test
  void aLossLongAfterAReplayExcludesTheReplayedRecords() {
    OffsetHistory history = createHistory();
    assertThat(history.startReplay(List.of(LOSS))).isPresent();
    history.finishReplay();
    history.addMark(1_230_000, 1_230);
    assertThat(history.startReplay(List.of(LOSS, new SiteEpoch.Loss(1_250_000, 1_600_000))))
        .hasValue(1_230);
  }

  @Test
  void aLaterProcessReplaysAnEarlierLossThatItsPredecessorDidNotKnow() {
    OffsetHistory history = createHistory();
    assertThat(history.startReplay(List.of(LOSS))).isPresent();
    history.finishReplay();
    List<SiteEpoch.Loss> losses = List.of(LOSS, new SiteEpoch.Loss(900_000, 1_100_000));
    assertThat(new OffsetHistory(history.formatMetadata(1_000_000), losses).startReplay(losses))
        .hasValue(700);
  }

  @Test
  void readsMetadataWithoutAListOfLosses() {
    OffsetHistory history = new OffsetHistory("tag replayed=1200000 mark=5:7", List.of(LOSS));
    assertThat(history.startReplay(List.of(LOSS))).isEmpty();
    assertThat(history.startReplay(List.of(new SiteEpoch.Loss(990_000, 1_200_001)))).hasValue(7);
  }

  @Test
  void aNewGroupReplaysNoEarlierLoss() {
    assertThat(new OffsetHistory("", List.of(LOSS)).startReplay(List.of(LOSS))).isEmpty();
  }
}
